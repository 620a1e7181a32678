package dev.weir.api;

import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Node;
import dev.weir.api.graph.Partitioning;
import dev.weir.api.graph.Port;
import dev.weir.api.internal.table.TableFunction;
import dev.weir.api.internal.table.TablePartitioning;
import dev.weir.api.internal.table.TableSchema;
import dev.weir.api.read.StateRead;
import dev.weir.api.state.StateRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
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
    String firstSchema = partitioning.keyCodec().getSchema();
    String secondSchema = second.partitioning.keyCodec().getSchema();
    if (!firstSchema.equals(secondSchema)) {
      throw new ConfigurationException(
          "The inputs of \"%s\" have the key schemas %s and %s; expected equal schemas"
              .formatted(name, firstSchema, secondSchema));
    }
    DataStream<TaggedRecord<T, B>> firstRecords = input.mapRecords(TaggedRecord.First::new);
    return new KeyedStream<>(
            firstRecords.unionWith(second.input.mapRecords(TaggedRecord.Second::new)),
            TaggedRecord.mergePartitionings(partitioning, second.partitioning),
            mergeTables(second.tables),
            ignoresOrder && second.ignoresOrder,
            mergeReads(second.reads))
        .applyFunction(name, registry -> TaggedRecord.adaptFunction(factory.apply(registry)));
  }
}
