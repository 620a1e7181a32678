package dev.weir.runtime.worker;

import dev.weir.api.JobArguments;
import dev.weir.api.graph.JobGraph;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobLoader;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.task.ExecutionPlan;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Builds the graphs of jobs from their stored definitions. Thread-safe.
 *
 * <p>Invariant: each definition of each job has its own classes. Of one job, the catalog keeps at
 * most the deployed definition and one other.
 */
final class JobCatalog {
  /**
   * A built job and the parameters that it read.
   *
   * @param classLoader the context class loader for calls into the job's code
   * @param windowBytesByStage the send windows that an attempt leaves to the next of its definition
   */
  record LoadedJob(
      String jobType,
      ExecutionPlan plan,
      Map<String, String> parameters,
      Map<String, String> parameterTexts,
      Map<String, String> refusalsOfNewValues,
      ClassLoader classLoader,
      Map<Integer, Long> windowBytesByStage) {
    LoadedJob withPlan(ExecutionPlan newPlan) {
      return new LoadedJob(
          jobType,
          newPlan,
          parameters,
          parameterTexts,
          refusalsOfNewValues,
          classLoader,
          windowBytesByStage);
    }
  }

  private static final class CachedDefinition {
    final JobDefinition definition;
    final JobLoader loader;
    final Map<Integer, Long> windowBytesByStage = new ConcurrentHashMap<>();

    /** A probe must build the graph as the attempt did, because they share static fields. */
    volatile @Nullable Set<String> savedParameterNames;

    CachedDefinition(JobDefinition definition, JobLoader loader) {
      this.definition = definition;
      this.loader = loader;
    }
  }

  /** The cached definitions of one job. Its methods do not block. */
  private static final class CachedJob {
    private final Map<String, CachedDefinition> definitionsByObject = new HashMap<>();
    private String deployedObject = "";

    synchronized @Nullable CachedDefinition findDefinition(String objectName) {
      return definitionsByObject.get(objectName);
    }

    synchronized CachedDefinition addDefinition(String objectName, CachedDefinition definition) {
      if (!objectName.equals(deployedObject))
        definitionsByObject.keySet().retainAll(Set.of(objectName, deployedObject));
      return definitionsByObject.computeIfAbsent(objectName, _ -> definition);
    }

    synchronized void recordDeployment(String objectName) {
      if (!objectName.equals(deployedObject)) definitionsByObject.remove(deployedObject);
      deployedObject = objectName;
    }

    synchronized void forgetClasses() {
      CachedDefinition deployed = definitionsByObject.get(deployedObject);
      if (deployed != null) deployed.loader.forgetClasses(deployed.definition);
    }
  }

  private final ObjectStore objects;
  private final JobLoader loader;
  private final Map<String, CachedJob> jobsById;
  private final @Nullable Scheduler retryScheduler;

  JobCatalog(ObjectStore objects, JobLoader loader) {
    this(objects, loader, new ConcurrentHashMap<>(), null);
  }

  private JobCatalog(
      ObjectStore objects,
      JobLoader loader,
      Map<String, CachedJob> jobsById,
      @Nullable Scheduler retryScheduler) {
    this.objects = objects;
    this.loader = loader;
    this.jobsById = jobsById;
    this.retryScheduler = retryScheduler;
  }

  /** Returns a view that reads definitions and jars through an outage of the snapshot store. */
  JobCatalog withRetries(Scheduler scheduler) {
    return new JobCatalog(new RetryingObjectStore(objects, scheduler), loader, jobsById, scheduler);
  }

  /** Blocks. {@code savedParameterNames} are those of the checkpoint to continue from, if known. */
  LoadedJob loadJob(
      String jobId, String definitionObject, @Nullable Set<String> savedParameterNames)
      throws IOException {
    CachedDefinition cached = loadDefinition(jobId, definitionObject);
    if (savedParameterNames != null) cached.savedParameterNames = savedParameterNames;
    Set<String> names =
        savedParameterNames == null ? cached.savedParameterNames : savedParameterNames;
    JobArguments allArguments = cached.definition.createArguments();
    JobArguments arguments = names == null ? allArguments : allArguments.withSavedParameters(names);
    JobGraph graph =
        callLoader(() -> cached.loader.loadPipeline(cached.definition, arguments)).buildGraph();
    arguments.checkAllFlagsRead();
    return new LoadedJob(
        cached.definition.jobType(),
        new ExecutionPlan(graph),
        arguments.getParameters(),
        arguments.getParameterTexts(),
        arguments.getRefusalsOfNewValues(),
        callLoader(() -> cached.loader.getContextClassLoader(cached.definition)),
        cached.windowBytesByStage);
  }

  private <T> T callLoader(Retrier.IoCall<T> call) throws IOException {
    return retryScheduler == null
        ? call.call()
        : RetryingObjectStore.callThroughOutage(retryScheduler, call);
  }

  private CachedDefinition loadDefinition(String jobId, String objectName) throws IOException {
    CachedJob job = getJob(jobId);
    CachedDefinition cached = job.findDefinition(objectName);
    if (cached != null) return cached;
    JobDefinition definition =
        JobRecord.readDefinition(objects, JobRecord.getPrefix(jobId) + objectName);
    return job.addDefinition(objectName, new CachedDefinition(definition, loader.createScope()));
  }

  private CachedJob getJob(String jobId) {
    return jobsById.computeIfAbsent(jobId, _ -> new CachedJob());
  }

  /** Keeps {@code definitionObject} until another definition of the job is deployed. */
  void recordDeployment(String jobId, String definitionObject) {
    getJob(jobId).recordDeployment(definitionObject);
  }

  /** Makes the job's next attempt load its classes again. */
  void forgetClasses(String jobId) {
    getJob(jobId).forgetClasses();
  }

  void forgetJob(String jobId) {
    jobsById.remove(jobId);
  }

  /** Forgets all other jobs. */
  void retainJobs(Collection<String> jobIds) {
    jobsById.keySet().retainAll(jobIds);
  }
}
