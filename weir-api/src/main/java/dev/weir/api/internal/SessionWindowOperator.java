package dev.weir.api.internal;

import dev.weir.api.AggregateFunction;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import dev.weir.api.window.TimeWindow;
import dev.weir.api.window.WindowFunction;
import dev.weir.api.window.Windows;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a key's open sessions in one value, disjoint and in time order.
 *
 * <p>Invariant: the key has a timer at or before the end of its first session. Extending a session
 * therefore changes no timer, and each session is emitted by a timer at exactly its end.
 */
public final class SessionWindowOperator<K, A, R> implements KeyedFunction<K, Pane<K, A>, R> {
  private record Session<A>(long start, long end, A accumulator) {}

  private final long gapMillis;
  private final AggregateFunction<?, A> aggregate;
  private final WindowFunction<? super K, ? super A, ? extends R> function;
  private final ValueState<List<Session<A>>> sessionsState;
  private final AccumulatorParts<A> parts;

  public SessionWindowOperator(
      StateRegistry registry,
      Windows.Sessions windows,
      AggregateFunction<?, A> aggregate,
      WindowFunction<? super K, ? super A, ? extends R> function) {
    gapMillis = windows.gapMillis();
    this.aggregate = aggregate;
    this.function = function;
    sessionsState =
        registry.declareValueState(
            "sessions",
            new SessionsCodec<>(
                "sessions[gap=" + gapMillis + "ms]:", aggregate.getAccumulatorCodec()));
    parts = new AccumulatorParts<>(registry, aggregate);
  }

  @Override
  public void processRecord(Pane<K, A> pane, KeyedContext<K, R> context) {
    List<Session<A>> sessions = sessionsState.getValue();
    if (sessions == null) sessions = new ArrayList<>(1);
    Session<A> merged =
        new Session<>(
            pane.minTimestamp, Math.addExact(pane.maxTimestamp, gapMillis), pane.accumulator);
    if (sessions.isEmpty() || merged.end() <= sessions.getFirst().start()) {
      context.registerTimer(merged.end());
    }
    int index = sessions.size();
    while (index > 0 && sessions.get(index - 1).end() > merged.start()) index--;
    while (index < sessions.size() && sessions.get(index).start() < merged.end()) {
      Session<A> overlapping = sessions.remove(index);
      merged =
          new Session<>(
              Math.min(merged.start(), overlapping.start()),
              Math.max(merged.end(), overlapping.end()),
              aggregate.mergeAccumulators(overlapping.accumulator(), merged.accumulator()));
    }
    A remainder = parts.spillIfLarge(merged.start(), merged.end(), merged.accumulator());
    sessions.add(index, new Session<>(merged.start(), merged.end(), remainder));
    sessionsState.setValue(sessions);
  }

  @Override
  public void processTimer(long timestamp, KeyedContext<K, R> context) {
    List<Session<A>> sessions = sessionsState.getValue();
    if (sessions == null) return;
    if (sessions.getFirst().end() <= timestamp) {
      Session<A> session = sessions.removeFirst();
      if (sessions.isEmpty()) {
        sessionsState.clearValue();
      } else {
        sessionsState.setValue(sessions);
      }
      context.emitRecord(
          function.createResult(
              context.getKey(),
              new TimeWindow(session.start(), session.end()),
              parts.takeParts(session.start(), session.end(), session.accumulator())));
    }
    if (!sessions.isEmpty()) context.registerTimer(sessions.getFirst().end());
  }

  /** {@code schemaPrefix} names the gap, so that an upgrade that changes it is refused. */
  private record SessionsCodec<A>(String schemaPrefix, Codec<A> accumulatorCodec)
      implements Codec<List<Session<A>>> {
    @Override
    public void writeValue(List<Session<A>> sessions, BinaryOutput output) {
      output.writeVarLong(sessions.size());
      for (Session<A> session : sessions) {
        output.writeLong(session.start());
        output.writeLong(session.end());
        accumulatorCodec.writeValue(session.accumulator(), output);
      }
    }

    @Override
    public List<Session<A>> readValue(BinaryInput input) {
      int sessionCount = (int) input.readVarLong();
      List<Session<A>> sessions = new ArrayList<>(sessionCount + 1);
      for (int index = 0; index < sessionCount; index++) {
        sessions.add(
            new Session<>(input.readLong(), input.readLong(), accumulatorCodec.readValue(input)));
      }
      return sessions;
    }

    @Override
    public String getSchema() {
      return schemaPrefix + accumulatorCodec.getSchema();
    }

    @Override
    public Codec<List<Session<A>>> adaptToSchema(String savedSchema) {
      if (!savedSchema.startsWith(schemaPrefix)) return this;
      return new SessionsCodec<>(
          schemaPrefix,
          accumulatorCodec.adaptToSchema(savedSchema.substring(schemaPrefix.length())));
    }

    @Override
    public boolean canReadSchema(String savedSchema) {
      return savedSchema.startsWith(schemaPrefix)
          && accumulatorCodec.canReadSchema(savedSchema.substring(schemaPrefix.length()));
    }
  }
}
