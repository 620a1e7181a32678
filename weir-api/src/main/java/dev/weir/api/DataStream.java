package dev.weir.api;

import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.graph.CombinerNode;
import dev.weir.api.graph.FunctionNode;
import dev.weir.api.graph.LongKeySelector;
import dev.weir.api.graph.OutputNode;
import dev.weir.api.graph.Partitioning;
import dev.weir.api.graph.Port;
import dev.weir.api.graph.SummationNode;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.window.Windows;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** A stream of records of type {@code T}. A stream may have any number of consumers. */
public sealed class DataStream<T> permits FunctionStream, SourceStream, WindowResultStream {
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
   * checkpoint. The stream must come from one keyed function, whose key the {@code keyColumns}
   * determine.
   */
  public void writeUpserts(String name, RowFormat<T> format, String... keyColumns) {
    if (keyColumns.length == 0)
      throw new ConfigurationException("The upsert stream " + name + " needs a key column");
    pipeline.addNode(
        new OutputNode<>(
            ports,
            new OutputSchema<>(name, format, format.findColumns(List.of(keyColumns)), true)));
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
