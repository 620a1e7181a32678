package dev.weir.api;

import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.graph.AsyncNode;
import dev.weir.api.graph.CombinerNode;
import dev.weir.api.graph.FunctionNode;
import dev.weir.api.graph.LongKeySelector;
import dev.weir.api.graph.OutputNode;
import dev.weir.api.graph.Partitioning;
import dev.weir.api.graph.Port;
import dev.weir.api.graph.SummationNode;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.internal.SavedKeyForwarder;
import dev.weir.api.internal.UpsertShuffle;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.window.Windows;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** A stream of records of type {@code T}. A stream may have any number of consumers. */
public sealed class DataStream<T>
    permits FunctionStream, JoinResultStream, SourceStream, TimedResultStream {
  private static final int MAX_CALL_COUNT = 100_000;

  /** A checkpoint without progress for twice this time causes a recovery. */
  private static final Duration MAX_CALL_TIMEOUT = Duration.ofMinutes(5);

  final Pipeline pipeline;
  final List<Port> ports;

  DataStream(Pipeline pipeline, List<Port> ports) {
    this.pipeline = pipeline;
    this.ports = ports;
  }

  public <R> DataStream<R> mapRecords(Function<? super T, ? extends R> mapper) {
    return applyFunction(
        pipeline.createName("map"), (record, context) -> context.emitRecord(mapper.apply(record)));
  }

  public DataStream<T> filterRecords(Predicate<? super T> predicate) {
    return applyFunction(
        pipeline.createName("filter"),
        (record, context) -> {
          if (predicate.test(record)) context.emitRecord(record);
        });
  }

  /** Returns the records that are instances of {@code type}. */
  public <R extends T> DataStream<R> selectRecords(Class<R> type) {
    return applyFunction(
        pipeline.createName("select"),
        (record, context) -> {
          if (type.isInstance(record)) context.emitRecord(type.cast(record));
        });
  }

  public <R> DataStream<R> flatMapRecords(
      Function<? super T, ? extends Iterable<? extends R>> mapper) {
    return applyFunction(
        pipeline.createName("flat-map"),
        (record, context) -> mapper.apply(record).forEach(context::emitRecord));
  }

  /**
   * Applies a stateless function that can read the record's position and emit to several outputs.
   */
  public <R> FunctionStream<R> applyFunction(String name, RecordFunction<T, R> function) {
    return new FunctionStream<>(
        pipeline, pipeline.addNode(new FunctionNode<>(name, ports, function)));
  }

  /**
   * Replaces each record by the result of {@code call}, in input order. The call must not block,
   * and must be thread-safe. A record must not be changed once it is passed to this method.
   *
   * <p>A checkpoint waits for the calls of its records, and a recovery repeats those after the
   * latest one. Each result takes effect once, but rows are the same on every run only if the
   * answers are. A failed call or a timeout causes a recovery, and halts the job if it recurs at
   * one record; to continue with a default instead, complete the future with it.
   *
   * @param maxCallCount how many records of one task may wait for their result or for an earlier
   *     one; from 1 to 100,000
   * @param timeout the longest time of one call, up to 5 minutes; the call is not cancelled
   */
  public <R> DataStream<R> mapRecordsAsync(
      String name,
      Function<? super T, ? extends CompletionStage<R>> call,
      int maxCallCount,
      Duration timeout) {
    if (maxCallCount < 1 || maxCallCount > MAX_CALL_COUNT)
      throw new ConfigurationException(
          "The call \"%s\" has maxCallCount=%d; expected 1 to %d"
              .formatted(name, maxCallCount, MAX_CALL_COUNT));
    if (!timeout.isPositive() || timeout.compareTo(MAX_CALL_TIMEOUT) > 0)
      throw new ConfigurationException(
          "The call \"%s\" has timeout=%s; expected a positive one of at most %s"
              .formatted(name, timeout, Durations.formatDuration(MAX_CALL_TIMEOUT)));
    return new FunctionStream<>(
        pipeline, pipeline.addNode(new AsyncNode<T, R>(name, ports, call, maxCallCount, timeout)));
  }

  /** Merges records inside each task; use it just before {@link #partitionByKey}. */
  public DataStream<T> combineRecords(Combiner<T> combiner) {
    return new FunctionStream<>(
        pipeline,
        pipeline.addNode(new CombinerNode<>(pipeline.createName("combine"), ports, combiner)));
  }

  /** Adds up records inside each task; use it just before {@link #partitionByKey}. */
  public DataStream<T> sumRecords(Summation<T> summation) {
    return new FunctionStream<>(
        pipeline,
        pipeline.addNode(new SummationNode<>(pipeline.createName("sum"), ports, summation)));
  }

  /**
   * Declares that the functions after this point accept the records of {@link
   * KeyedFunction#processSavedKey}, which repeat what those functions have processed already.
   * Without it, such a record halts the job unless it goes straight to an output stream.
   */
  public DataStream<T> forwardSavedKeys() {
    return applyFunction(pipeline.createName("forward-saved-keys"), new SavedKeyForwarder<>());
  }

  /**
   * Declares that this stream's records are dropped. Otherwise the job halts when a function emits
   * to a side output without a consumer, or to a main output that alone has none.
   */
  public void discardRecords() {
    var _ = applyFunction(pipeline.createName("discard"), (_, _) -> {});
  }

  /** Returns the records of both streams. The order between the two is unspecified. */
  public DataStream<T> unionWith(DataStream<T> other) {
    if (other.pipeline != pipeline)
      throw new ConfigurationException("Cannot unite the streams of two pipelines");
    return new DataStream<>(pipeline, Stream.concat(ports.stream(), other.ports.stream()).toList());
  }

  /** Sends each record to the task that owns its key. Keys are equal if their encodings are. */
  public <K> KeyedStream<K, T> partitionByKey(
      Function<? super T, ? extends K> keySelector, Codec<K> keyCodec, Codec<T> recordCodec) {
    return new KeyedStream<>(this, new Partitioning<>(keySelector, keyCodec, recordCodec));
  }

  /** Partitions by key with the codecs of {@link Codecs#forClass}. */
  public <K> KeyedStream<K, T> partitionByKey(
      Function<? super T, ? extends K> keySelector, Class<K> keyType, Class<T> recordType) {
    return partitionByKey(keySelector, Codecs.forClass(keyType), Codecs.forClass(recordType));
  }

  /**
   * Groups records by key and event-time window.
   *
   * @param timestampSelector returns a record's event time in epoch milliseconds
   */
  public <K> WindowedStream<K, T> windowByKey(
      Function<? super T, ? extends K> keySelector,
      Codec<K> keyCodec,
      ToLongFunction<? super T> timestampSelector,
      Windows windows) {
    return new WindowedStream<>(this, keySelector, keyCodec, timestampSelector, windows);
  }

  /** Groups records by key and window, with the key codec of {@link Codecs#forClass}. */
  public <K> WindowedStream<K, T> windowByKey(
      Function<? super T, ? extends K> keySelector,
      Class<K> keyType,
      ToLongFunction<? super T> timestampSelector,
      Windows windows) {
    return windowByKey(keySelector, Codecs.forClass(keyType), timestampSelector, windows);
  }

  /** Equals {@code partitionByKey} with {@link Codecs#LONG}, and allocates nothing for the key. */
  public KeyedStream<Long, T> partitionByLongKey(
      ToLongFunction<? super T> keySelector, Codec<T> recordCodec) {
    return partitionByKey(new LongKeySelector<T>(keySelector), Codecs.LONG, recordCodec);
  }

  /** Writes every record as one row of the output stream {@code name}. */
  public void writeAppends(String name, RowFormat<T> format) {
    pipeline.addNode(new OutputNode<>(ports, new OutputSchema<>(name, format, List.of(), false)));
  }

  /**
   * Writes every record as one row. One task's rows with equal {@code orderColumn} stay in order.
   */
  public void writeAppends(String name, RowFormat<T> format, String orderColumn) {
    pipeline.addNode(
        new OutputNode<>(
            ports,
            new OutputSchema<>(name, format, format.findColumns(List.of(orderColumn)), false)));
  }

  /**
   * Writes, at each checkpoint, the last record of each key that had one since the previous
   * checkpoint. If the stream comes from one keyed function, the {@code keyColumns} must hold that
   * function's key, or the job halts. Any other stream is written as by {@link
   * #writeShuffledUpserts}.
   */
  public void writeUpserts(String name, RowFormat<T> format, String... keyColumns) {
    if (pipeline.hasOneKeyedOrigin(ports))
      pipeline.addNode(
          new OutputNode<>(
              ports, createUpsertSchema(name, format, keyColumns), /* checksKey= */ true));
    else writeShuffledUpserts(name, format, keyColumns);
  }

  /** Like {@link #writeUpserts}, for any {@code keyColumns}, at the cost of a shuffle by them. */
  public void writeShuffledUpserts(String name, RowFormat<T> format, String... keyColumns) {
    UpsertShuffle<T> shuffle = new UpsertShuffle<>(createUpsertSchema(name, format, keyColumns));
    DataStream<ColumnValues> rows =
        this.<ColumnValues>applyFunction(
                UpsertShuffle.createNodeName(name),
                (record, context) -> context.emitRecord(shuffle.extractValues(record)))
            .partitionByLongKey(shuffle::hashKey, shuffle.createCodec())
            .applyFunction(UpsertShuffle.createNodeName(name), _ -> new UpsertShuffle.Forwarder());
    pipeline.addNode(new OutputNode<>(rows.ports, shuffle.createOutputSchema()));
  }

  /** Writes shuffled upserts in the format of {@link RowFormat#forRecord}. */
  public void writeShuffledUpserts(String name, Class<T> recordType, String... keyColumns) {
    writeShuffledUpserts(name, deriveRowFormat(recordType), keyColumns);
  }

  /**
   * Equals {@link #writeShuffledUpserts}. No task can check that the {@code keyColumns} determine
   * the key of the function that the stream comes from, so the engine does not rely on that.
   */
  public void writeUpsertsByDerivedKey(String name, RowFormat<T> format, String... keyColumns) {
    writeShuffledUpserts(name, format, keyColumns);
  }

  /** Writes upserts by a derived key in the format of {@link RowFormat#forRecord}. */
  public void writeUpsertsByDerivedKey(String name, Class<T> recordType, String... keyColumns) {
    writeShuffledUpserts(name, recordType, keyColumns);
  }

  /** For an operator whose {@code keyColumns} hold its key by construction. */
  void writeUncheckedUpserts(String name, RowFormat<T> format, String... keyColumns) {
    pipeline.addNode(new OutputNode<>(ports, createUpsertSchema(name, format, keyColumns)));
  }

  private OutputSchema<T> createUpsertSchema(
      String name, RowFormat<T> format, String... keyColumns) {
    if (keyColumns.length == 0)
      throw new ConfigurationException("The upsert stream " + name + " needs a key column");
    return OutputSchema.forUpserts(name, format, List.of(keyColumns));
  }

  /** Writes upserts in the format of {@link RowFormat#forRecord}. */
  public void writeUpserts(String name, Class<T> recordType, String... keyColumns) {
    writeUpserts(name, deriveRowFormat(recordType), keyColumns);
  }

  /** Writes appends in the format of {@link RowFormat#forRecord}. */
  public void writeAppends(String name, Class<T> recordType) {
    writeAppends(name, deriveRowFormat(recordType));
  }

  @SuppressWarnings("unchecked") // forRecord refuses a class that is not a record.
  private RowFormat<T> deriveRowFormat(Class<T> recordType) {
    return (RowFormat<T>) RowFormat.forRecord((Class<? extends Record>) recordType);
  }
}
