package dev.weir.api.internal.change;

import static dev.weir.api.internal.change.ChangeCodecs.readNullable;
import static dev.weir.api.internal.change.ChangeCodecs.writeNullable;

import dev.weir.api.DataStream;
import dev.weir.api.FunctionStream;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.KeyedStream;
import dev.weir.api.OutputTag;
import dev.weir.api.TableChange;
import dev.weir.api.TwoInputFunction;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Joins each left row with the right row that its foreign key names, in three keyed functions. The
 * first routes a left row to its foreign key, the second joins, and the third returns the results
 * to the left key.
 *
 * <p>When a foreign key changes, results of the old and the new one race through different tasks.
 * Each change of the route therefore raises the key's version, and the third function drops a
 * result below the highest version that it has seen.
 *
 * <p>Invariant: at a barrier no result is in flight, and the first and the third function have the
 * same version. So both discard it there if the left row is deleted.
 */
public final class ForeignKeyJoin<K, V, F, U, R> {
  /** {@code foreignKey} is null if the results go directly to the third function. */
  private record Route<F>(@Nullable F foreignKey, Version version) {}

  private record Version(long number, boolean isLeftDeleted) {}

  private record Referrer<V>(long version, V row) {}

  /** Sets the referrer {@code key} of {@code foreignKey}, or removes it. */
  private record Reference<K, V, F>(F foreignKey, K key, @Nullable Referrer<V> referrer) {}

  private record Result<K, R>(TableChange<K, R> change, Version version) {}

  private static final Codec<Version> VERSION_CODEC = Codecs.forCompactRecord(Version.class);

  private final OutputTag<Result<K, R>> directResults = new OutputTag<>("direct-results");
  private final ChangeCodecs<K, V> left;
  private final ChangeCodecs<F, U> right;
  private final ChangeCodecs<K, R> result;
  private final Function<V, @Nullable F> foreignKeySelector;
  private final RowJoiner<V, U, R> joiner;
  private final Codec<Referrer<V>> referrerCodec;

  /** The origin of {@code result} names the third function, and is the prefix of the others. */
  public ForeignKeyJoin(
      ChangeCodecs<K, V> left,
      ChangeCodecs<F, U> right,
      ChangeCodecs<K, R> result,
      Function<V, @Nullable F> foreignKeySelector,
      RowJoiner<V, U, R> joiner) {
    this.left = left;
    this.right = right;
    this.result = result;
    this.foreignKeySelector = foreignKeySelector;
    this.joiner = joiner;
    referrerCodec =
        Codecs.createCodec(
            "referrer<%s>".formatted(left.rowCodec().getSchema()),
            (referrer, output) -> {
              output.writeVarLong(referrer.version());
              left.rowCodec().writeValue(referrer.row(), output);
            },
            input -> new Referrer<>(input.readVarLong(), left.rowCodec().readValue(input)));
  }

  public DataStream<TableChange<K, R>> addFunctions(
      KeyedStream<K, TableChange<K, V>> leftChanges,
      KeyedStream<F, TableChange<F, U>> rightChanges) {
    String name = result.originName();
    FunctionStream<Reference<K, V, F>> references =
        leftChanges.applyFunction(name + "-routes", registry -> new RouteFunction(registry));
    return references
        .partitionByKey(Reference::foreignKey, right.keyCodec(), createReferenceCodec())
        .ignoreOrder()
        .applyTwoInputFunction(name + "-matches", rightChanges, MatchFunction::new)
        .unionWith(references.getSideOutput(directResults))
        .partitionByKey(next -> next.change().key(), left.keyCodec(), createResultCodec())
        .ignoreOrder()
        .applyFunction(name, ResultFunction::new);
  }

  private Codec<Reference<K, V, F>> createReferenceCodec() {
    return Codecs.createCodec(
        "reference<%s>".formatted(referrerCodec.getSchema()),
        (reference, output) -> {
          right.keyCodec().writeValue(reference.foreignKey(), output);
          left.keyCodec().writeValue(reference.key(), output);
          writeNullable(referrerCodec, reference.referrer(), output);
        },
        input ->
            new Reference<>(
                right.keyCodec().readValue(input),
                left.keyCodec().readValue(input),
                readNullable(referrerCodec, input)));
  }

  private Codec<Result<K, R>> createResultCodec() {
    Codec<TableChange<K, R>> changeCodec = result.createChangeCodec();
    return Codecs.createCodec(
        "result<%s>".formatted(changeCodec.getSchema()),
        (next, output) -> {
          changeCodec.writeValue(next.change(), output);
          VERSION_CODEC.writeValue(next.version(), output);
        },
        input -> new Result<>(changeCodec.readValue(input), VERSION_CODEC.readValue(input)));
  }

  private Result<K, R> createResult(K key, @Nullable V row, @Nullable U match, long version) {
    return new Result<>(
        ChangeCodecs.createChange(key, row == null ? null : joiner.joinRows(row, match)),
        new Version(version, row == null));
  }

  private final class RouteFunction
      implements KeyedFunction<K, TableChange<K, V>, Reference<K, V, F>> {
    private final EncodingComparator<F> keyComparator = new EncodingComparator<>(right.keyCodec());
    private final ValueState<Route<F>> routeState;

    RouteFunction(StateRegistry registry) {
      Codec<Route<F>> codec =
          Codecs.createCodec(
              "route<%s>".formatted(right.keyCodec().getSchema()),
              (route, output) -> {
                writeNullable(right.keyCodec(), route.foreignKey(), output);
                VERSION_CODEC.writeValue(route.version(), output);
              },
              input ->
                  new Route<>(
                      readNullable(right.keyCodec(), input), VERSION_CODEC.readValue(input)));
      routeState = registry.declareValueState("route", left.createStateCodec(codec));
    }

    @Override
    public void processRecord(
        TableChange<K, V> change, KeyedContext<K, Reference<K, V, F>> context) {
      K key = change.key();
      V row = change.row();
      Route<F> route = routeState.getValue();
      if (route == null && row == null) return;
      F foreignKey = row == null ? null : foreignKeySelector.apply(row);
      F previousKey = route == null ? null : route.foreignKey();
      long version = route == null ? 0 : route.version().number();
      if (foreignKey == null || !keyComparator.areEqual(previousKey, foreignKey)) {
        version++;
        routeState.setValue(new Route<>(foreignKey, new Version(version, row == null)));
        if (previousKey != null) context.emitRecord(new Reference<>(previousKey, key, null));
      }
      if (row == null) context.requestCheckpointCallback();
      if (row == null || foreignKey == null)
        context.emitRecord(directResults, createResult(key, row, null, version));
      else context.emitRecord(new Reference<>(foreignKey, key, new Referrer<>(version, row)));
    }

    @Override
    public void processCheckpoint(KeyedContext<K, Reference<K, V, F>> context) {
      Route<F> route = routeState.getValue();
      if (route != null && route.version().isLeftDeleted()) routeState.clearValue();
    }
  }

  /** Visits the referrers of a right row once in each checkpoint, however often it changes. */
  private final class MatchFunction
      implements TwoInputFunction<F, Reference<K, V, F>, TableChange<F, U>, Result<K, R>> {
    private final RowState<U> rightRows;
    private final MapState<K, Referrer<V>> referrers;

    MatchFunction(StateRegistry registry) {
      rightRows = new RowState<>(registry, "right", right);
      referrers =
          registry.declareMapState(
              "referrers", left.keyCodec(), left.createStateCodec(referrerCodec));
    }

    @Override
    public void processFirst(Reference<K, V, F> reference, KeyedContext<F, Result<K, R>> context) {
      Referrer<V> referrer = reference.referrer();
      if (referrer == null) {
        referrers.removeValue(reference.key());
        return;
      }
      referrers.putValue(reference.key(), referrer);
      context.emitRecord(
          createResult(reference.key(), referrer.row(), rightRows.getRow(), referrer.version()));
    }

    @Override
    public void processSecond(TableChange<F, U> change, KeyedContext<F, Result<K, R>> context) {
      if (rightRows.replaceRow(change.row())) context.requestCheckpointCallback();
    }

    @Override
    public void processCheckpoint(KeyedContext<F, Result<K, R>> context) {
      U match = rightRows.getRow();
      referrers.forEachEntry(
          (key, referrer) ->
              context.emitRecord(createResult(key, referrer.row(), match, referrer.version())));
    }
  }

  private final class ResultFunction implements KeyedFunction<K, Result<K, R>, TableChange<K, R>> {
    private final ValueState<Version> versionState;

    ResultFunction(StateRegistry registry) {
      versionState = registry.declareValueState("version", left.createStateCodec(VERSION_CODEC));
    }

    @Override
    public void processRecord(Result<K, R> next, KeyedContext<K, TableChange<K, R>> context) {
      Version highest = versionState.getValue();
      if (highest != null && next.version().number() < highest.number()) return;
      if (!next.version().equals(highest)) versionState.setValue(next.version());
      if (next.version().isLeftDeleted()) context.requestCheckpointCallback();
      context.emitRecord(next.change());
    }

    @Override
    public void processCheckpoint(KeyedContext<K, TableChange<K, R>> context) {
      Version highest = versionState.getValue();
      if (highest != null && highest.isLeftDeleted()) versionState.clearValue();
    }
  }
}
