package dev.weir.runtime.worker;

import dev.weir.api.JobArguments;
import dev.weir.api.graph.JobGraph;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobLoader;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.task.ExecutionPlan;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Builds the graphs of jobs from their stored definitions. Thread-safe. */
final class JobCatalog {
  /**
   * A built job and the parameters that it read.
   *
   * @param windowBytesByStage the send windows that an attempt leaves to the next of its definition
   */
  record LoadedJob(
      String jobType,
      ExecutionPlan plan,
      Map<String, String> parameters,
      Map<Integer, Long> windowBytesByStage) {}

  private record CachedDefinition(
      String objectName, JobDefinition definition, Map<Integer, Long> windowBytesByStage) {}

  private final ObjectStore objects;
  private final JobLoader loader;
  private final Map<String, CachedDefinition> definitionsByJobId;

  JobCatalog(ObjectStore objects, JobLoader loader) {
    this(objects, loader, new ConcurrentHashMap<>());
  }

  private JobCatalog(
      ObjectStore objects, JobLoader loader, Map<String, CachedDefinition> definitionsByJobId) {
    this.objects = objects;
    this.loader = loader;
    this.definitionsByJobId = definitionsByJobId;
  }

  /** Returns a view that reads definitions and jars through an outage of the snapshot store. */
  JobCatalog withRetries(Scheduler scheduler) {
    return new JobCatalog(
        new RetryingObjectStore(objects, scheduler),
        (definition, arguments) ->
            RetryingObjectStore.callThroughOutage(
                scheduler, () -> loader.loadPipeline(definition, arguments)),
        definitionsByJobId);
  }

  /** Blocks. {@code savedParameterNames} are those of the checkpoint to continue from, if any. */
  LoadedJob loadJob(
      String jobId, String definitionObject, @Nullable Set<String> savedParameterNames)
      throws IOException {
    CachedDefinition cached = definitionsByJobId.get(jobId);
    if (cached == null || !cached.objectName().equals(definitionObject)) {
      cached =
          new CachedDefinition(
              definitionObject,
              JobRecord.readDefinition(objects, JobRecord.getPrefix(jobId) + definitionObject),
              new ConcurrentHashMap<>());
      definitionsByJobId.put(jobId, cached);
    }
    JobArguments arguments = cached.definition().createArguments();
    if (savedParameterNames != null) arguments = arguments.withSavedParameters(savedParameterNames);
    JobGraph graph = loader.loadPipeline(cached.definition(), arguments).buildGraph();
    arguments.checkAllFlagsRead();
    return new LoadedJob(
        cached.definition().jobType(),
        new ExecutionPlan(graph),
        arguments.getParameters(),
        cached.windowBytesByStage());
  }

  /** Makes the job's next attempt load its classes again. */
  void forgetClasses(String jobId) {
    CachedDefinition cached = definitionsByJobId.get(jobId);
    if (cached != null) loader.forgetClasses(cached.definition());
  }

  void forgetJob(String jobId) {
    definitionsByJobId.remove(jobId);
  }
}
