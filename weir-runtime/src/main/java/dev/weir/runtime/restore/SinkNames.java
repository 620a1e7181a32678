package dev.weir.runtime.restore;

import dev.weir.api.graph.JobGraph;
import dev.weir.api.graph.NamedSink;
import dev.weir.api.sink.Sinks;
import dev.weir.runtime.checkpoint.OutputShape;
import dev.weir.runtime.checkpoint.OutputShape.SinkShape;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * Gives the sinks of a job's version the names that they have in a checkpoint. A sink keeps its
 * name while it keeps its location, whichever streams it has. At another location, it is the saved
 * sink with its streams or with the name of one. The check of the output refuses a wrong match.
 */
public final class SinkNames {
  /** In the order of precedence. Two custom sinks may describe their locations alike. */
  private static final List<BiPredicate<NamedSink, SinkShape>> MATCHERS =
      List.of(
          (sink, saved) -> hasLocation(sink, saved) && hasStreams(sink, saved),
          (sink, saved) -> hasLocation(sink, saved) && hasName(sink, saved),
          SinkNames::hasLocation,
          SinkNames::hasStreams,
          SinkNames::hasName);

  private SinkNames() {}

  /** Returns the default sink, and then the others by name. */
  public static List<NamedSink> listSinks(JobGraph graph, OutputShape saved) {
    List<NamedSink> sinks = graph.listSinks(saved.listSinkNames());
    Map<String, String> newNamesByName =
        new HashMap<>(Map.of(Sinks.DEFAULT_NAME, Sinks.DEFAULT_NAME));
    for (BiPredicate<NamedSink, SinkShape> matcher : MATCHERS) {
      for (NamedSink sink : sinks) {
        for (SinkShape candidate : saved.sinks()) {
          if (!newNamesByName.containsValue(candidate.name()) && matcher.test(sink, candidate))
            newNamesByName.putIfAbsent(sink.name(), candidate.name());
        }
      }
    }
    List<NamedSink> result = new ArrayList<>();
    for (NamedSink sink : sinks) {
      String name = newNamesByName.getOrDefault(sink.name(), sink.name());
      for (int suffix = 2; !newNamesByName.containsKey(sink.name()); suffix++) {
        if (newNamesByName.containsValue(name) || saved.findSink(name).isPresent())
          name = sink.name() + "-" + suffix;
        else newNamesByName.put(sink.name(), name);
      }
      result.add(new NamedSink(name, sink.sink(), sink.streams()));
    }
    result.sort(
        Comparator.comparing((NamedSink sink) -> !sink.name().equals(Sinks.DEFAULT_NAME))
            .thenComparing(NamedSink::name));
    return result;
  }

  private static boolean hasLocation(NamedSink sink, SinkShape saved) {
    return sink.sink().describeLocation().equals(saved.location());
  }

  private static boolean hasStreams(NamedSink sink, SinkShape saved) {
    return sink.listStreamNames().equals(saved.streams());
  }

  private static boolean hasName(NamedSink sink, SinkShape saved) {
    return sink.name().equals(saved.name());
  }
}
