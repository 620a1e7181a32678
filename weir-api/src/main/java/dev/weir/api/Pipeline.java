package dev.weir.api;

import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.graph.FunctionNode;
import dev.weir.api.graph.JobGraph;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.NamedSink;
import dev.weir.api.graph.Node;
import dev.weir.api.graph.Port;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.internal.UpsertShuffle;
import dev.weir.api.internal.table.TableSchema;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.Sinks;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.Source;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Builds the graph of a job. Source, function and state names identify saved state, so they must
 * stay the same across upgrades.
 */
public final class Pipeline {
  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,62}");

  private final Sinks sinks;
  private final List<Node> nodes = new ArrayList<>();
  private final Map<Port, String> messagesByRequiredPort = new LinkedHashMap<>();
  private final Set<String> untimedFunctionNames = new HashSet<>();
  private final Set<String> readNames = new HashSet<>();

  /**
   * Creates a pipeline whose output streams all go to {@code sink}, in one atomic step for each
   * checkpoint.
   */
  public Pipeline(Sink sink) {
    this(new Sinks(sink));
  }

  /** Creates a pipeline whose output streams go to several sinks, which commit independently. */
  public Pipeline(Sinks sinks) {
    this.sinks = sinks;
  }

  /**
   * Adds a source without event time: timers fire only at the end of bounded input. It must not
   * feed a keyed function or window that a source with event time also feeds.
   */
  public <T> SourceStream<T> readSource(String name, Source<T> source) {
    return readSource(name, source, SourceNode.createEmptyEventTime());
  }

  /** Adds a source. The commit record numbers the partitions of the first source from 0. */
  public <T> SourceStream<T> readSource(String name, Source<T> source, EventTime<T> eventTime) {
    return new SourceStream<>(
        this, addNode(new SourceNode<>(name, source, eventTime, /* isTable= */ false)));
  }

  /**
   * Adds a change stream without event time, usually of {@link Connectors#createTableSource}. All
   * changes of a key must be in one partition, or the job halts.
   */
  public <K, V> SourceChangeStream<K, V> readChanges(
      String name, Source<TableChange<K, V>> source, Class<K> keyType, Class<V> rowType) {
    int nodeIndex =
        addNode(
            new SourceNode<>(
                name,
                source,
                SourceNode.createEmptyEventTime(),
                /* isTable= */ false,
                /* hasChanges= */ true));
    return new SourceChangeStream<>(name, new SourceStream<>(this, nodeIndex), keyType, rowType);
  }

  /** Adds a keyed table with the codecs of {@link Codecs#forClass}. */
  public <K, V> KeyedTable<K, V> readKeyedTable(
      String name, Source<TableChange<K, V>> source, Class<K> keyType, Class<V> rowType) {
    return readKeyedTable(name, source, Codecs.forClass(keyType), Codecs.forClass(rowType));
  }

  /** Adds a table whose rows are divided among the tasks that read it; see {@link Table}. */
  public <K, V> KeyedTable<K, V> readKeyedTable(
      String name, Source<TableChange<K, V>> source, Codec<K> keyCodec, Codec<V> rowCodec) {
    return new KeyedTable<>(
        this, new TableSchema<>(name, keyCodec, rowCodec), addTableSource(name, source));
  }

  /** Adds a broadcast table with the codecs of {@link Codecs#forClass} and the default limit. */
  public <K, V> BroadcastTable<K, V> readBroadcastTable(
      String name, Source<TableChange<K, V>> source, Class<K> keyType, Class<V> rowType) {
    return readBroadcastTable(
        name,
        source,
        Codecs.forClass(keyType),
        Codecs.forClass(rowType),
        BroadcastTable.DEFAULT_MAX_BYTES);
  }

  /**
   * Adds a table of which every worker has a copy; see {@link Table}.
   *
   * @param maxBytes the job halts above this size; see {@link BroadcastTable#DEFAULT_MAX_BYTES}
   */
  public <K, V> BroadcastTable<K, V> readBroadcastTable(
      String name,
      Source<TableChange<K, V>> source,
      Codec<K> keyCodec,
      Codec<V> rowCodec,
      long maxBytes) {
    return new BroadcastTable<>(
        this, new TableSchema<>(name, keyCodec, rowCodec), addTableSource(name, source), maxBytes);
  }

  private <T> int addTableSource(String name, Source<T> source) {
    return addNode(
        new SourceNode<>(name, source, SourceNode.createEmptyEventTime(), /* isTable= */ true));
  }

  /**
   * Returns the graph, or throws {@link ConfigurationException} if it has no source or no output,
   * or if a source without event time would stop the timers of one with event time.
   */
  public JobGraph buildGraph() {
    JobGraph graph = new JobGraph(List.copyOf(nodes), sinks);
    if (graph.getOutputSchemas().isEmpty()) {
      throw new ConfigurationException(
          "The pipeline has no output; call writeAppends or writeUpserts on a stream");
    }
    messagesByRequiredPort.forEach(
        (port, message) -> {
          if (nodes.stream().noneMatch(node -> node.inputs().contains(port))) {
            throw new ConfigurationException(message);
          }
        });
    checkEventTimes();
    checkSinks(graph);
    return graph;
  }

  private void checkSinks(JobGraph graph) {
    List<String> streamNames =
        graph.getOutputSchemas().stream().map(OutputSchema::name).sorted().toList();
    for (String name : new TreeSet<>(sinks.sinksByStream().keySet())) {
      if (!streamNames.contains(name))
        throw new ConfigurationException(
            "A sink is given for the stream %s, but the job's streams are %s. A relative path that contains '=' must start with ./"
                .formatted(name, streamNames));
    }
    Set<String> locations = new HashSet<>();
    for (NamedSink sink : graph.listSinks(List.of())) {
      if (!sinks.sinksByStream().isEmpty() && !locations.add(sink.sink().describeLocation()))
        throw new ConfigurationException(
            "Two sinks have the output %s. To share it, give their streams exactly the same location."
                .formatted(sink.sink().describeLocation()));
    }
  }

  /**
   * A function's watermark is the lowest of its sources'. The check ignores whether a source is
   * bounded, so that a job which passes on files or in a test also passes on Kafka.
   */
  private void checkEventTimes() {
    List<SortedSet<String>> sourceNamesByNode = new ArrayList<>();
    Set<String> untimedSourceNames = new HashSet<>();
    for (Node node : nodes) {
      SortedSet<String> names = new TreeSet<>();
      if (node instanceof SourceNode<?> source && !source.isTable()) names.add(node.name());
      if (node instanceof SourceNode<?> source && !source.hasEventTime())
        untimedSourceNames.add(node.name());
      node.inputs().forEach(port -> names.addAll(sourceNamesByNode.get(port.nodeIndex())));
      if (node instanceof KeyedNode<?, ?, ?> && untimedFunctionNames.contains(node.name()))
        names.clear();
      sourceNamesByNode.add(names);
      Optional<String> untimedName =
          names.stream().filter(untimedSourceNames::contains).findFirst();
      Optional<String> timedName =
          names.stream().filter(name -> !untimedSourceNames.contains(name)).findFirst();
      if (node instanceof KeyedNode<?, ?, ?>
          && !UpsertShuffle.isShuffleName(node.name())
          && untimedName.isPresent()
          && timedName.isPresent()) {
        throw new ConfigurationException(
            "The function \"%s\" reads the source \"%s\", which has event time, and \"%s\", which has none and would keep all its timers from firing. Pass an EventTime to readSource for both."
                .formatted(node.name(), timedName.get(), untimedName.get()));
      }
    }
  }

  /** Adds {@code node} and returns its index. */
  int addNode(Node node) {
    checkName(UpsertShuffle.removeNameSuffix(node.name()));
    if (nodes.stream()
        .anyMatch(
            other -> other.getClass() == node.getClass() && other.name().equals(node.name()))) {
      throw new ConfigurationException(
          "The pipeline uses the name \"%s\" twice".formatted(node.name()));
    }
    nodes.add(node);
    return nodes.size() - 1;
  }

  /** Declares that neither the function {@code name} nor any later one has timers. */
  void ignoreEventTime(String name) {
    untimedFunctionNames.add(name);
  }

  void addReadName(String name) {
    checkName(name);
    if (!readNames.add(name))
      throw new ConfigurationException(
          "The pipeline declares the read \"%s\" twice".formatted(name));
  }

  private static void checkName(String name) {
    if (NAME_PATTERN.matcher(name).matches()) return;
    throw new ConfigurationException(
        "Invalid name \"%s\": expected 1 to 63 letters, digits, '-' or '_', starting with a letter or digit"
            .formatted(name));
  }

  /** Returns whether one keyed function emits all records of {@code ports} under a current key. */
  boolean hasOneKeyedOrigin(List<Port> ports) {
    List<Integer> origins = ports.stream().flatMap(this::listOrigins).distinct().toList();
    return origins.size() == 1 && nodes.get(origins.getFirst()) instanceof KeyedNode<?, ?, ?>;
  }

  /** Returns the indexes of the last nodes before {@code port} that are no stateless functions. */
  private Stream<Integer> listOrigins(Port port) {
    return nodes.get(port.nodeIndex()) instanceof FunctionNode<?, ?> function
        ? function.inputs().stream().flatMap(this::listOrigins)
        : Stream.of(port.nodeIndex());
  }

  /** Returns a name for an operator that has no state. */
  String createName(String kind) {
    return kind + "-" + nodes.size();
  }

  /** Makes {@link #buildGraph} fail with {@code message} unless a node consumes {@code port}. */
  void requireConsumer(Port port, String message) {
    messagesByRequiredPort.put(port, message);
  }

  void waiveConsumer(Port port) {
    messagesByRequiredPort.remove(port);
  }
}
