package dev.weir.runtime.read;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.api.graph.JobGraph;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Node;
import dev.weir.runtime.protocol.ReadPlan;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The reads that one version of a job declares. Thread-safe. */
public final class ReadCode {
  /** Loads a job's classes. */
  @FunctionalInterface
  public interface Loader {
    /** Blocks. */
    ReadCode loadCode(ReadPlan plan) throws IOException;
  }

  private final Map<String, DeclaredRead<?>> readsByName = new TreeMap<>();
  private final Runnable releaseAction;

  /** {@code releaseAction} releases the classes of {@code classLoader}. */
  public ReadCode(ReadPlan plan, JobGraph graph, ClassLoader classLoader, Runnable releaseAction) {
    this.releaseAction = releaseAction;
    // A mapper caches the classes that it has seen, so it must not outlive them.
    ObjectMapper keyMapper = StateJson.createMapper();
    ObjectMapper answerMapper = StateJson.createAnswerMapper();
    for (Node node : graph.nodes()) {
      if (!(node instanceof KeyedNode<?, ?, ?> function)) continue;
      for (String name : function.reads().keySet()) {
        var shape = Objects.requireNonNull(plan.shapes().get(function.name()));
        readsByName.put(
            name, new DeclaredRead<>(function, name, shape, classLoader, keyMapper, answerMapper));
      }
    }
  }

  Map<String, DeclaredRead<?>> getReadsByName() {
    return readsByName;
  }

  void releaseClasses() {
    releaseAction.run();
  }
}
