package dev.weir.api;

import dev.weir.api.codec.Codecs;
import dev.weir.api.internal.change.ChangeCodecs;
import dev.weir.api.internal.change.ChangeRowFormats;
import dev.weir.api.internal.change.ForeignKeyJoin;
import dev.weir.api.internal.change.KeyJoinFunction;
import dev.weir.api.internal.change.OutputFunction;
import dev.weir.api.internal.change.RowJoiner;
import dev.weir.api.internal.change.RunningAggregateFunction;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The upserts and deletes of a table that has at most one row for each key. At each checkpoint, the
 * rows that {@link #writeChanges} has written equal the query over the latest input rows at the
 * checkpoint's offsets.
 *
 * <p>Keys and rows have the codecs of {@link Codecs#forClass}. The functions that a job passes must
 * depend only on their arguments. Between two checkpoints they may see rows that are never written,
 * such as a pair of a join whose two rows did not exist at the same time.
 *
 * <p>Saved results are not recomputed. An upgrade is therefore refused if it changes a type or adds
 * an operator to an existing change stream, and a new jar or parameter needs {@code
 * --functions-unchanged}.
 */
public sealed class ChangeStream<K, V> permits SourceChangeStream {
  /** Invariant: one task emits all changes of a key, so each consumer gets them in order. */
  private final DataStream<TableChange<K, V>> changes;

  private final Class<K> keyType;
  private final Class<V> rowType;
  final ChangeCodecs<K, V> codecs;

  ChangeStream(
      String originName,
      DataStream<TableChange<K, V>> changes,
      Class<K> keyType,
      Class<V> rowType) {
    this.changes = changes;
    this.keyType = keyType;
    this.rowType = rowType;
    codecs = createCodecs(originName, keyType, rowType);
  }

  static <K, V> ChangeCodecs<K, V> createCodecs(String name, Class<K> keyType, Class<V> rowType) {
    return new ChangeCodecs<>(name, Codecs.forClass(keyType), Codecs.forClass(rowType));
  }

  /** Returns, as the row of each key of {@code records}, the accumulator of all its records. */
  public static <K, T, A> ChangeStream<K, A> aggregateRecords(
      String name,
      KeyedStream<K, T> records,
      Class<K> keyType,
      AggregateFunction<? super T, A> function,
      Class<A> accumulatorType) {
    ChangeCodecs<K, A> result = createCodecs(name, keyType, accumulatorType);
    DataStream<TableChange<K, A>> accumulators =
        records
            .ignoreOrder()
            .applyFunction(
                name,
                registry -> new RunningAggregateFunction<K, T, A>(registry, result, function));
    accumulators.pipeline.ignoreEventTime(name);
    return new ChangeStream<>(name, accumulators, keyType, accumulatorType);
  }

  /** Keeps the rows for which {@code predicate} holds. A row that ceases to match is deleted. */
  public final ChangeStream<K, V> filterRows(Predicate<? super V> predicate) {
    return new ChangeStream<>(
        describeStep("filter").originName(),
        convertRows((_, row) -> predicate.test(row) ? row : null),
        keyType,
        rowType);
  }

  /** Replaces each row with the result of {@code mapper} for its key and row. */
  public final <R> ChangeStream<K, R> mapRows(
      Class<R> resultType, BiFunction<? super K, ? super V, ? extends R> mapper) {
    return new ChangeStream<>(
        describeStep("map").originName(),
        this.<R>convertRows(
            (key, row) ->
                Objects.requireNonNull(
                    mapper.apply(key, row),
                    "The mapper returned null; to omit a row, call filterRows")),
        keyType,
        resultType);
  }

  /** Makes {@code kind} part of the schema of later state, so that an upgrade cannot change it. */
  private ChangeCodecs<K, V> describeStep(String kind) {
    return new ChangeCodecs<>(
        codecs.originName() + "." + kind, codecs.keyCodec(), codecs.rowCodec());
  }

  /** A null result of {@code converter} deletes the row. */
  final <R> DataStream<TableChange<K, R>> convertRows(BiFunction<K, V, @Nullable R> converter) {
    return changes.mapRecords(
        change -> {
          V row = change.row();
          return ChangeCodecs.createChange(
              change.key(), row == null ? null : converter.apply(change.key(), row));
        });
  }

  /** Has a row for each key that has one in both streams. */
  public final <U, R> ChangeStream<K, R> joinByKey(
      String name,
      ChangeStream<K, U> right,
      Class<R> resultType,
      BiFunction<? super V, ? super U, R> joiner) {
    return addKeyJoin(name, right, resultType, RowJoiner.forInnerJoin(joiner), "inner");
  }

  /** Has a row for each key of this stream. {@code joiner} gets null if {@code right} has none. */
  public final <U, R> ChangeStream<K, R> leftJoinByKey(
      String name,
      ChangeStream<K, U> right,
      Class<R> resultType,
      BiFunction<V, @Nullable U, R> joiner) {
    return addKeyJoin(name, right, resultType, RowJoiner.forLeftJoin(joiner), "left");
  }

  private <U, R> ChangeStream<K, R> addKeyJoin(
      String name,
      ChangeStream<K, U> right,
      Class<R> resultType,
      RowJoiner<V, U, R> joiner,
      String kind) {
    return new ChangeStream<>(
        name,
        partitionChanges()
            .applyTwoInputFunction(
                name,
                right.partitionChanges(),
                registry ->
                    new KeyJoinFunction<>(registry, describeStep(kind), right.codecs, joiner)),
        keyType,
        resultType);
  }

  /**
   * Has a row for each row of this stream whose foreign key has a row in {@code right}. A null
   * foreign key has none. A change of a right row rewrites all its referrers in one checkpoint.
   */
  public final <F, U, R> ChangeStream<K, R> joinByForeignKey(
      String name,
      ChangeStream<F, U> right,
      Function<V, @Nullable F> foreignKeySelector,
      Class<R> resultType,
      BiFunction<? super V, ? super U, R> joiner) {
    return addForeignKeyJoin(
        name, right, foreignKeySelector, resultType, RowJoiner.forInnerJoin(joiner), "inner");
  }

  /** Like {@link #joinByForeignKey}, but a row without a match is joined with null. */
  public final <F, U, R> ChangeStream<K, R> leftJoinByForeignKey(
      String name,
      ChangeStream<F, U> right,
      Function<V, @Nullable F> foreignKeySelector,
      Class<R> resultType,
      BiFunction<V, @Nullable U, R> joiner) {
    return addForeignKeyJoin(
        name, right, foreignKeySelector, resultType, RowJoiner.forLeftJoin(joiner), "left");
  }

  private <F, U, R> ChangeStream<K, R> addForeignKeyJoin(
      String name,
      ChangeStream<F, U> right,
      Function<V, @Nullable F> foreignKeySelector,
      Class<R> resultType,
      RowJoiner<V, U, R> joiner,
      String kind) {
    ChangeCodecs<K, R> result = createCodecs(name, keyType, resultType);
    return new ChangeStream<>(
        name,
        new ForeignKeyJoin<>(describeStep(kind), right.codecs, result, foreignKeySelector, joiner)
            .addFunctions(partitionChanges(), right.partitionChanges()),
        keyType,
        resultType);
  }

  /** Groups the rows by a new key, which must not be null, or the job halts. */
  public final <G> GroupedRows<G, V> groupRows(
      Function<? super V, ? extends @Nullable G> groupSelector, Class<G> groupType) {
    return new GroupedRows<>(this, groupSelector, groupType);
  }

  /**
   * Writes the net change of each checkpoint to the upsert stream {@code name}: one upsert or
   * delete for each key whose row differs from that of the previous checkpoint. The key, which is
   * no record, is the column {@code keyColumn}. The row is a record, whose components are the other
   * columns. One that has the name of a key column must equal it.
   */
  public final void writeChanges(String name, String keyColumn) {
    addOutput(name, new ChangeRowFormats<>(name, keyType, List.of(keyColumn), rowType));
  }

  /** Like {@link #writeChanges(String, String)}, for a key whose components are the key columns. */
  public final void writeChanges(String name) {
    addOutput(name, new ChangeRowFormats<>(name, keyType, List.of(), rowType));
  }

  private void addOutput(String name, ChangeRowFormats<K, V> formats) {
    partitionChanges()
        .applyFunction(name + "-output", registry -> new OutputFunction<>(registry, codecs))
        .mapRecords(formats::checkChange)
        .writeUncheckedUpserts(name, formats.createFormat(), formats.listKeyColumns());
  }

  private KeyedStream<K, TableChange<K, V>> partitionChanges() {
    return codecs.partitionChanges(changes);
  }
}
