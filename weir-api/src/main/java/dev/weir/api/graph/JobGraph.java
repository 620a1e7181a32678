package dev.weir.api.graph;

import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.Sinks;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** The nodes of a job in topological order, and its sinks. */
public record JobGraph(List<Node> nodes, Sinks sinks) {
  public JobGraph {
    AsyncPaths.checkPaths(nodes);
    for (Node node : nodes) {
      if (node instanceof OutputNode<?> output)
        output.schema().checkSink(sinks.getSink(output.name()));
    }
  }

  /** Returns the output streams in the order of their nodes. */
  public List<OutputSchema<?>> getOutputSchemas() {
    List<OutputSchema<?>> schemas = new ArrayList<>();
    for (Node node : nodes) {
      if (node instanceof OutputNode<?> output) schemas.add(output.schema());
    }
    return schemas;
  }

  /**
   * Returns the default sink, and then the others by name. A sink is named after one of its
   * streams: one in {@code savedNames}, or else the first in alphabetical order.
   */
  public List<NamedSink> listSinks(Collection<String> savedNames) {
    List<NamedSink> result = new ArrayList<>();
    Set<Sink> namedSinks = Collections.newSetFromMap(new IdentityHashMap<>());
    Sink defaultSink = sinks.defaultSink();
    if (defaultSink != null) namedSinks.add(defaultSink);
    List<String> names = new ArrayList<>(sinks.sinksByStream().keySet());
    names.sort(
        Comparator.comparing((String name) -> !savedNames.contains(name))
            .thenComparing(Comparator.naturalOrder()));
    for (String name : names) {
      if (namedSinks.add(sinks.getSink(name))) result.add(nameSink(name, sinks.getSink(name)));
    }
    result.sort(Comparator.comparing(NamedSink::name));
    if (defaultSink != null) result.addFirst(nameSink(Sinks.DEFAULT_NAME, defaultSink));
    return result;
  }

  @SuppressWarnings("ReferenceEquality") // Equal sinks may be different outputs.
  private NamedSink nameSink(String name, Sink sink) {
    return new NamedSink(
        name,
        sink,
        getOutputSchemas().stream()
            .filter(stream -> sinks.getSink(stream.name()) == sink)
            .toList());
  }
}
