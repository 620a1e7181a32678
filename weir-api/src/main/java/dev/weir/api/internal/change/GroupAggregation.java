package dev.weir.api.internal.change;

import static dev.weir.api.internal.change.ChangeCodecs.readNullable;
import static dev.weir.api.internal.change.ChangeCodecs.writeNullable;

import dev.weir.api.ConfigurationException;
import dev.weir.api.DataStream;
import dev.weir.api.GroupAggregate;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.RowGroup;
import dev.weir.api.TableChange;
import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.internal.change.RetractableAggregate.Accumulator;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates the rows of each group, in two keyed functions. The first stores what each row has
 * contributed, and the second adds and removes contributions.
 *
 * <p>Invariant: a retraction has the bytes of its addition, and follows it through one channel. No
 * function of the job is called for it, so neither an upgrade nor an impure getter can leave a
 * remainder in a group.
 */
@SuppressWarnings("ArrayRecordComponent")
public final class GroupAggregation<G, V, R> {
  /** {@code inputs} has the encoded input of each aggregate. */
  public record Contribution<G>(G group, byte[] inputs) {}

  private record Delta<G>(G group, byte @Nullable [] removed, byte @Nullable [] added) {}

  private final String name;
  private final Function<? super V, ? extends @Nullable G> groupSelector;
  private final Codec<G> groupCodec;
  private final List<RetractableAggregate<V, ?, ?>> aggregates;
  private final Function<RowGroup<G>, ? extends R> mapper;

  public GroupAggregation(
      String name,
      Function<? super V, ? extends @Nullable G> groupSelector,
      Codec<G> groupCodec,
      List<RetractableAggregate<V, ?, ?>> aggregates,
      Function<RowGroup<G>, ? extends R> mapper) {
    this.name = name;
    this.groupSelector = groupSelector;
    this.groupCodec = groupCodec;
    this.aggregates = aggregates;
    this.mapper = mapper;
  }

  public Contribution<G> createContribution(V row) {
    G group = groupSelector.apply(row);
    if (group == null) throw createNullFailure("group key");
    ByteArrayOutput output = new ByteArrayOutput(32);
    for (RetractableAggregate<V, ?, ?> aggregate : aggregates) writeInput(aggregate, row, output);
    return new Contribution<>(group, output.toByteArray());
  }

  private <T> void writeInput(RetractableAggregate<V, T, ?> aggregate, V row, BinaryOutput output) {
    T input = aggregate.getter().apply(row);
    if (input == null) throw createNullFailure("value of \"%s\"".formatted(aggregate.name()));
    aggregate.inputCodec().writeValue(input, output);
  }

  private IllegalArgumentException createNullFailure(String subject) {
    return new IllegalArgumentException(
        "In the aggregation \"%s\", a row's %s is null. Return a default. A new job may instead call filterRows before groupRows."
            .formatted(name, subject));
  }

  public <K> DataStream<TableChange<G, R>> addFunctions(
      DataStream<TableChange<K, Contribution<G>>> contributions, ChangeCodecs<K, V> input) {
    ChangeCodecs<K, Contribution<G>> codecs = input.withRowCodec(createContributionCodec());
    return codecs
        .partitionChanges(contributions)
        .applyFunction(name + "-members", registry -> new MemberFunction<>(registry, codecs))
        .partitionByKey(Delta::group, groupCodec, createDeltaCodec())
        .ignoreOrder()
        .applyFunction(name, registry -> new GroupFunction(registry, codecs));
  }

  private Codec<Contribution<G>> createContributionCodec() {
    List<String> inputSchemas =
        aggregates.stream()
            .map(aggregate -> aggregate.name() + ":" + aggregate.inputCodec().getSchema())
            .toList();
    return Codecs.createCodec(
        "contribution<%s|%s>".formatted(groupCodec.getSchema(), inputSchemas),
        (contribution, output) -> {
          groupCodec.writeValue(contribution.group(), output);
          output.writeByteArray(contribution.inputs());
        },
        input -> new Contribution<>(groupCodec.readValue(input), input.readByteArray()));
  }

  private Codec<Delta<G>> createDeltaCodec() {
    return Codecs.createCodec(
        "delta<%s>".formatted(groupCodec.getSchema()),
        (delta, output) -> {
          groupCodec.writeValue(delta.group(), output);
          writeNullable(Codecs.BYTES, delta.removed(), output);
          writeNullable(Codecs.BYTES, delta.added(), output);
        },
        input ->
            new Delta<>(
                groupCodec.readValue(input),
                readNullable(Codecs.BYTES, input),
                readNullable(Codecs.BYTES, input)));
  }

  private final class MemberFunction<K>
      implements KeyedFunction<K, TableChange<K, Contribution<G>>, Delta<G>> {
    private final EncodingComparator<G> groupComparator = new EncodingComparator<>(groupCodec);
    private final ValueState<Contribution<G>> state;

    MemberFunction(StateRegistry registry, ChangeCodecs<K, Contribution<G>> codecs) {
      state =
          registry.declareValueState("contribution", codecs.createStateCodec(codecs.rowCodec()));
    }

    @Override
    public void processRecord(
        TableChange<K, Contribution<G>> change, KeyedContext<K, Delta<G>> context) {
      Contribution<G> previous = state.getValue();
      Contribution<G> next = change.row();
      if (previous != null
          && next != null
          && groupComparator.areEqual(previous.group(), next.group())) {
        if (Arrays.equals(previous.inputs(), next.inputs())) return;
        context.emitRecord(new Delta<>(next.group(), previous.inputs(), next.inputs()));
      } else {
        if (previous != null)
          context.emitRecord(new Delta<>(previous.group(), previous.inputs(), null));
        if (next != null) context.emitRecord(new Delta<>(next.group(), null, next.inputs()));
      }
      if (next != null) state.setValue(next);
      else if (previous != null) state.clearValue();
    }
  }

  private record BoundAggregate<T, S>(Codec<T> inputCodec, Accumulator<T, S> accumulator) {
    static <T, S> BoundAggregate<T, S> bindAggregate(
        RetractableAggregate<?, T, S> aggregate, StateRegistry registry) {
      return new BoundAggregate<>(aggregate.inputCodec(), aggregate.createAccumulator(registry));
    }

    void applyInputs(@Nullable BinaryInput removed, @Nullable BinaryInput added) {
      if (added != null) accumulator.addInput(inputCodec.readValue(added));
      if (removed != null) accumulator.removeInput(inputCodec.readValue(removed));
    }
  }

  /** Emits only at a checkpoint, when a group has all changes up to the barrier and no others. */
  private final class GroupFunction implements KeyedFunction<G, Delta<G>, TableChange<G, R>> {
    private final ValueState<Long> rowCountState;
    private final List<BoundAggregate<?, ?>> boundAggregates = new ArrayList<>();

    GroupFunction(StateRegistry registry, ChangeCodecs<?, ?> input) {
      rowCountState = registry.declareValueState("row-count", input.createStateCodec(Codecs.LONG));
      for (RetractableAggregate<V, ?, ?> aggregate : aggregates)
        boundAggregates.add(BoundAggregate.bindAggregate(aggregate, registry));
    }

    @Override
    public void processRecord(Delta<G> delta, KeyedContext<G, TableChange<G, R>> context) {
      BinaryInput removed = openInputs(delta.removed());
      BinaryInput added = openInputs(delta.added());
      for (BoundAggregate<?, ?> aggregate : boundAggregates) aggregate.applyInputs(removed, added);
      long rowCount =
          rowCountState.getValueOrDefault(0L) + (added == null ? 0 : 1) - (removed == null ? 0 : 1);
      if (rowCount > 0) {
        rowCountState.setValue(rowCount);
      } else {
        rowCountState.clearValue();
        boundAggregates.forEach(aggregate -> aggregate.accumulator().clearState());
      }
      context.requestCheckpointCallback();
    }

    private static @Nullable BinaryInput openInputs(byte @Nullable [] inputs) {
      return inputs == null ? null : new ByteArrayInput(inputs);
    }

    @Override
    public void processCheckpoint(KeyedContext<G, TableChange<G, R>> context) {
      G key = context.getKey();
      Long rowCount = rowCountState.getValue();
      context.emitRecord(
          rowCount == null
              ? TableChange.createDeletion(key)
              : new TableChange<>(
                  key,
                  Objects.requireNonNull(
                      mapper.apply(new CurrentGroup(key, rowCount)),
                      "The mapper of aggregateRows returned null; to omit a row, call filterRows")));
    }

    private final class CurrentGroup implements RowGroup<G> {
      private final G key;
      private final long rowCount;

      CurrentGroup(G key, long rowCount) {
        this.key = key;
        this.rowCount = rowCount;
      }

      @Override
      public G getKey() {
        return key;
      }

      @Override
      public long getRowCount() {
        return rowCount;
      }

      @Override
      @SuppressWarnings("unchecked") // The accumulator at an index belongs to that aggregate.
      public <S> S getValue(GroupAggregate<S> aggregate) {
        int index = aggregates.indexOf(aggregate);
        if (index < 0)
          throw new ConfigurationException(
              "The aggregation \"%s\" reads an aggregate that its GroupedRows had not declared before aggregateRows"
                  .formatted(name));
        return (S) boundAggregates.get(index).accumulator().getResult(key);
      }
    }
  }
}
