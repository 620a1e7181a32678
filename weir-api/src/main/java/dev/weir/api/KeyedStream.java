package dev.weir.api;

import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Node;
import dev.weir.api.graph.Partitioning;
import dev.weir.api.graph.Port;
import dev.weir.api.internal.Pane;
import dev.weir.api.internal.operator.AsOfJoinOperator;
import dev.weir.api.internal.operator.DeduplicationOperator;
import dev.weir.api.internal.operator.EventTimes;
import dev.weir.api.internal.operator.GroupEnd;
import dev.weir.api.internal.operator.MatchRange;
import dev.weir.api.internal.operator.OperatorInput;
import dev.weir.api.internal.operator.RecordBatch;
import dev.weir.api.internal.operator.SortOperator;
import dev.weir.api.internal.table.TableFunction;
import dev.weir.api.internal.table.TablePartitioning;
import dev.weir.api.internal.table.TableSchema;
import dev.weir.api.read.StateRead;
import dev.weir.api.state.StateRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** A stream that is partitioned by a key of type {@code K}. */
public final class KeyedStream<K, T> {
  private final DataStream<T> input;
  private final Partitioning<K, T> partitioning;
  private final List<Table<?, ?>> tables;
  private final boolean ignoresOrder;
  private final Map<String, Function<StateRegistry, StateRead<K>>> reads;

  KeyedStream(DataStream<T> input, Partitioning<K, T> partitioning) {
    this(input, partitioning, List.of(), false, Map.of());
  }

  private KeyedStream(
      DataStream<T> input,
      Partitioning<K, T> partitioning,
      List<Table<?, ?>> tables,
      boolean ignoresOrder,
      Map<String, Function<StateRegistry, StateRead<K>>> reads) {
    this.reads = reads;
    this.input = input;
    this.partitioning = partitioning;
    this.tables = tables;
    this.ignoresOrder = ignoresOrder;
  }

  /**
   * Declares that the function that is applied next does not need a partition's records in log
   * order. After another keyed function, it then gets records that had different keys there in any
   * order, which saves the cost of merging them. A function of two inputs keeps the order unless
   * both declare this.
   */
  public KeyedStream<K, T> ignoreOrder() {
    return new KeyedStream<>(input, partitioning, tables, true, reads);
  }

  /**
   * Lets clients read the state of the function that is applied next; see docs/reads.md. {@code
   * factory} declares the states that it needs, as that function does.
   *
   * @param name unique in the job
   */
  public KeyedStream<K, T> declareRead(String name, Function<StateRegistry, StateRead<K>> factory) {
    input.pipeline.addReadName(name);
    return new KeyedStream<>(
        input, partitioning, tables, ignoresOrder, mergeReads(Map.of(name, factory)));
  }

  private Map<String, Function<StateRegistry, StateRead<K>>> mergeReads(
      Map<String, Function<StateRegistry, StateRead<K>>> otherReads) {
    Map<String, Function<StateRegistry, StateRead<K>>> merged = new TreeMap<>(reads);
    merged.putAll(otherReads);
    return merged;
  }

  /**
   * Lets the function that is applied next read {@code table}. A {@link KeyedTable} must have this
   * stream's key schema.
   */
  public KeyedStream<K, T> connectTable(Table<?, ?> table) {
    if (table.pipeline != input.pipeline)
      throw new ConfigurationException("Cannot connect a table of another pipeline");
    String keySchema = partitioning.keyCodec().getSchema();
    String tableKeySchema = table.schema.keyCodec().getSchema();
    if (table instanceof KeyedTable && !keySchema.equals(tableKeySchema)) {
      throw new ConfigurationException(
          "The keyed table \"%s\" has the key schema %s; expected that of the stream, %s"
              .formatted(table.schema.name(), tableKeySchema, keySchema));
    }
    return new KeyedStream<>(input, partitioning, mergeTables(List.of(table)), ignoresOrder, reads);
  }

  private List<Table<?, ?>> mergeTables(List<Table<?, ?>> otherTables) {
    return Stream.concat(tables.stream(), otherTables.stream()).distinct().toList();
  }

  /**
   * Applies a stateful function. {@code factory} creates one for each task and declares its state.
   */
  public <R> FunctionStream<R> applyFunction(
      String name, Function<StateRegistry, KeyedFunction<K, T, R>> factory) {
    Node node =
        tables.isEmpty()
            ? new KeyedNode<>(name, input.ports, partitioning, factory, ignoresOrder, reads)
            : createTableNode(name, factory);
    return new FunctionStream<>(input.pipeline, input.pipeline.addNode(node));
  }

  @SuppressWarnings("unchecked") // connectTable has checked the key schema.
  private <R> Node createTableNode(
      String name, Function<StateRegistry, KeyedFunction<K, T, R>> factory) {
    List<Port> ports = new ArrayList<>(input.ports);
    List<TableSchema<K, ?>> keyedSchemas = new ArrayList<>();
    List<TableSchema<?, ?>> broadcastSchemas = new ArrayList<>();
    for (Table<?, ?> table : tables) {
      ports.add(table.port);
      switch (table) {
        case KeyedTable<?, ?> _ -> keyedSchemas.add((TableSchema<K, ?>) table.schema);
        case BroadcastTable<?, ?> _ -> broadcastSchemas.add(table.schema);
      }
    }
    return new KeyedNode<K, Object, R>(
        name,
        List.copyOf(ports),
        TablePartitioning.extendPartitioning(partitioning, keyedSchemas),
        registry ->
            new TableFunction<>(factory.apply(registry), keyedSchemas, broadcastSchemas, registry),
        ignoresOrder,
        reads);
  }

  /**
   * Applies a stateful function to this stream, as the first input, and {@code second}, whose key
   * codec must have the same schema.
   */
  public <B, R> FunctionStream<R> applyTwoInputFunction(
      String name,
      KeyedStream<K, B> second,
      Function<StateRegistry, TwoInputFunction<K, T, B, R>> factory) {
    checkKeySchemas(name, partitioning, second.partitioning);
    DataStream<TaggedRecord<T, B>> firstRecords = input.mapRecords(TaggedRecord.First::new);
    return new KeyedStream<>(
            firstRecords.unionWith(second.input.mapRecords(TaggedRecord.Second::new)),
            TaggedRecord.mergePartitionings(partitioning, second.partitioning),
            mergeTables(second.tables),
            ignoresOrder && second.ignoresOrder,
            mergeReads(second.reads))
        .applyFunction(name, registry -> TaggedRecord.adaptFunction(factory.apply(registry)));
  }

  /**
   * Matches each record of this stream, the left one, with the records of {@code right} that have
   * its key and a time from {@code lower} to {@code upper}, inclusive, after its own. Either bound
   * may be negative. A record is late if its time is below its watermark.
   */
  public <B> IntervalJoin<T, B> matchInterval(
      KeyedStream<K, B> right,
      ToLongFunction<? super T> leftTime,
      ToLongFunction<? super B> rightTime,
      Duration lower,
      Duration upper) {
    long lowerMillis = EventTimes.convertToMillis("lower", lower);
    long upperMillis = EventTimes.convertToMillis("upper", upper, lowerMillis);
    return matchRange(right, leftTime, rightTime, MatchRange.forInterval(lowerMillis, upperMillis));
  }

  /**
   * Matches the records of both streams that have one key and one tumbling window of {@code size}.
   * A record is late if its window has ended, going by its watermark.
   */
  public <B> IntervalJoin<T, B> matchWindow(
      KeyedStream<K, B> right,
      ToLongFunction<? super T> leftTime,
      ToLongFunction<? super B> rightTime,
      Duration size) {
    long sizeMillis = EventTimes.convertToMillis("size", size, 1);
    return matchRange(
        right,
        record -> EventTimes.computeLastWindowTime(leftTime.applyAsLong(record), sizeMillis),
        record -> EventTimes.computeLastWindowTime(rightTime.applyAsLong(record), sizeMillis),
        MatchRange.forWindow(sizeMillis));
  }

  private <B> IntervalJoin<T, B> matchRange(
      KeyedStream<K, B> right,
      ToLongFunction<? super T> leftTime,
      ToLongFunction<? super B> rightTime,
      MatchRange range) {
    return new IntervalJoin<>(
        createInput(leftTime, range.isBounded(), /* ordersTies= */ false),
        right.createInput(rightTime, range.isBounded(), /* ordersTies= */ false),
        range);
  }

  /**
   * Matches each record of this stream with the last record of {@code right} that has its key and a
   * time at or before its own, by at most {@code maxAge}. Among equal times, the last in the order
   * of {@link #sortByTime} counts. A record is late if its time is below its watermark. A result is
   * emitted when the job watermark has passed the left time, and carries that as its watermark.
   */
  public <B> StreamJoin<T, B> matchAsOf(
      KeyedStream<K, B> right,
      ToLongFunction<? super T> leftTime,
      ToLongFunction<? super B> rightTime,
      Duration maxAge) {
    return matchAsOf(right, leftTime, rightTime, EventTimes.convertToMillis("maxAge", maxAge, 0));
  }

  /** Matches as of a time without a maximum age, so each key's last right record is kept. */
  public <B> StreamJoin<T, B> matchAsOf(
      KeyedStream<K, B> right,
      ToLongFunction<? super T> leftTime,
      ToLongFunction<? super B> rightTime) {
    return matchAsOf(right, leftTime, rightTime, AsOfJoinOperator.NO_MAX_AGE);
  }

  private <B> StreamJoin<T, B> matchAsOf(
      KeyedStream<K, B> right,
      ToLongFunction<? super T> leftTime,
      ToLongFunction<? super B> rightTime,
      long maxAgeMillis) {
    return new StreamJoin<>(
        createOrderedInput(leftTime),
        right.createOrderedInput(rightTime),
        (registry, join) -> new AsOfJoinOperator<>(registry, join, maxAgeMillis));
  }

  /**
   * Emits one result for each pair of records with one key, whatever their times. It keeps every
   * record of both streams forever. Results are emitted as by an {@link IntervalJoin}.
   */
  public <B, R> DataStream<R> joinUnbounded(
      String name, KeyedStream<K, B> right, BiFunction<? super T, ? super B, ? extends R> joiner) {
    return matchRange(right, _ -> 0, _ -> 0, MatchRange.UNBOUNDED)
        .<R>joinInner(name, joiner)
        .discardLateRecords();
  }

  /**
   * Emits each key's records in time order, once the job watermark has passed their time, which
   * they then carry as their watermark. A record is late if its time is below its watermark.
   *
   * <p>Equal times are ordered by the source's name, partition and offset, and the records of one
   * offset as they were emitted. After a keyed function or a combiner that order is not known:
   * there, the partition, the offset (-1 after a timer or a join) and a hash of the record's
   * encoding decide.
   */
  public TimedResultStream<T, T> sortByTime(String name, ToLongFunction<? super T> timeSelector) {
    return applyTimedOperator(
        name,
        "sort",
        timeSelector,
        registry -> new SortOperator<>(registry, partitioning.recordCodec()));
  }

  /**
   * Emits each key's first record in the order of {@link #sortByTime}, and drops the records that
   * are less than {@code retention} after it. The next record is then a first one again.
   */
  public TimedResultStream<T, T> deduplicateRecords(
      String name, ToLongFunction<? super T> timeSelector, Duration retention) {
    long retentionMillis = EventTimes.convertToMillis("retention", retention, 1);
    return applyTimedOperator(
        name,
        "deduplication",
        timeSelector,
        registry ->
            new DeduplicationOperator<>(registry, partitioning.recordCodec(), retentionMillis));
  }

  /** Groups the records for running results. Each key's state is kept forever. */
  public GroupedStream<K, T> groupUnbounded() {
    return new GroupedStream<>(getOperatorInput(), partitioning, new GroupEnd<>(null, 0));
  }

  /**
   * Groups the records for running results of keys that end {@code duration} after their start,
   * such as those that contain a day. A key's state is removed when the job watermark reaches its
   * end, and its written rows stay. A record is late if its watermark has reached that end.
   *
   * @param startSelector returns the time, in epoch milliseconds, that a key contains. Like a
   *     window's timestamp, it must keep its meaning in an upgrade
   * @param duration an upgrade that changes it is refused
   */
  public GroupedStream<K, T> groupUntil(
      ToLongFunction<? super K> startSelector, Duration duration) {
    long durationMillis = EventTimes.convertToMillis("duration", duration, 1);
    return new GroupedStream<>(
        getOperatorInput(), partitioning, new GroupEnd<>(startSelector, durationMillis));
  }

  private TimedResultStream<T, T> applyTimedOperator(
      String name,
      String operator,
      ToLongFunction<? super T> timeSelector,
      Function<StateRegistry, KeyedFunction<K, Pane<K, RecordBatch>, T>> factory) {
    BufferedInput<K, T> buffered = createOrderedInput(timeSelector);
    var batches = buffered.createBatches(name, /* isRight= */ false);
    return new TimedResultStream<>(
        buffered.applyOperator(name, batches, factory),
        buffered.requireLateConsumer(batches, operator, name, "getLateRecords"));
  }

  private BufferedInput<K, T> createOrderedInput(ToLongFunction<? super T> timeSelector) {
    return createInput(timeSelector, /* isEventTime= */ true, /* ordersTies= */ true);
  }

  BufferedInput<K, T> createInput(
      ToLongFunction<? super T> timeSelector, boolean isEventTime, boolean ordersTies) {
    OutputTag<T> lateTag = isEventTime ? new OutputTag<>("late-records") : null;
    return new BufferedInput<>(
        getOperatorInput(),
        partitioning,
        new OperatorInput<>(partitioning.recordCodec(), timeSelector, lateTag, ordersTies));
  }

  private DataStream<T> getOperatorInput() {
    if (tables.isEmpty() && reads.isEmpty()) return input;
    throw new ConfigurationException(
        "connectTable and declareRead apply only to applyFunction and applyTwoInputFunction");
  }

  static void checkKeySchemas(String name, Partitioning<?, ?> first, Partitioning<?, ?> second) {
    String firstSchema = first.keyCodec().getSchema();
    String secondSchema = second.keyCodec().getSchema();
    if (firstSchema.equals(secondSchema)) return;
    throw new ConfigurationException(
        "The inputs of \"%s\" have the key schemas %s and %s; expected equal schemas"
            .formatted(name, firstSchema, secondSchema));
  }
}
