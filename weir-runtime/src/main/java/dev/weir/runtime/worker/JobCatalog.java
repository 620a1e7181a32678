package dev.weir.runtime.worker;

import dev.weir.api.JobArguments;
import dev.weir.api.graph.JobGraph;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobLoader;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.restore.JobVersion;
import dev.weir.runtime.task.ExecutionPlan;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Builds the graphs of jobs from their stored definitions. Thread-safe.
 *
 * <p>Invariant: each definition of each job has its own classes. Of one job, the catalog keeps at
 * most the deployed definition and one other. The scope of a definition is closed once, when
 * neither the catalog nor a {@link Lease} has it.
 */
final class JobCatalog {
  /**
   * A built job and the parameters that it read.
   *
   * @param classLoader the context class loader for calls into the job's code
   */
  record LoadedJob(
      String jobType,
      String jarObject,
      ExecutionPlan plan,
      JobArguments arguments,
      ClassLoader classLoader,
      KeptWindows windows) {
    JobVersion getVersion() {
      return new JobVersion(jobType, jarObject, plan, arguments);
    }

    LoadedJob withPlan(ExecutionPlan newPlan) {
      return new LoadedJob(jobType, jarObject, newPlan, arguments, classLoader, windows);
    }
  }

  /** Keeps the scopes of the jobs that were loaded with it open, even after their eviction. */
  static final class Lease implements AutoCloseable {
    private final List<CachedDefinition> definitions = new ArrayList<>();
    private boolean isClosed;

    /** Takes over one reference to {@code definition}. */
    private synchronized void addDefinition(CachedDefinition definition) {
      if (isClosed) definition.releaseReference();
      else definitions.add(definition);
    }

    @Override
    public synchronized void close() {
      isClosed = true;
      definitions.forEach(CachedDefinition::releaseReference);
      definitions.clear();
    }
  }

  private static final class CachedDefinition {
    private final AtomicInteger referenceCount = new AtomicInteger();
    final JobDefinition definition;
    final JobLoader loader;

    /** A probe must build the graph as the attempt did, because they share static fields. */
    volatile @Nullable Set<String> savedParameterNames;

    CachedDefinition(JobDefinition definition, JobLoader loader) {
      this.definition = definition;
      this.loader = loader;
    }

    CachedDefinition acquireReference() {
      referenceCount.incrementAndGet();
      return this;
    }

    void releaseReference() {
      if (referenceCount.decrementAndGet() == 0) loader.closeScope();
    }
  }

  /**
   * The cached definitions of one job. Its methods do not block, and the caller gets one reference
   * to each definition that they return.
   */
  private static final class CachedJob {
    final KeptWindows windows = new KeptWindows();
    private final Map<String, CachedDefinition> definitionsByObject = new HashMap<>();
    private String deployedObject = "";
    private boolean isForgotten;

    synchronized @Nullable CachedDefinition findDefinition(String objectName) {
      CachedDefinition cached = definitionsByObject.get(objectName);
      return cached == null ? null : cached.acquireReference();
    }

    synchronized CachedDefinition addDefinition(String objectName, CachedDefinition definition) {
      if (isForgotten) return definition.acquireReference();
      if (!objectName.equals(deployedObject))
        evictDefinitions(name -> !name.equals(objectName) && !name.equals(deployedObject));
      return definitionsByObject
          .computeIfAbsent(objectName, _ -> definition.acquireReference())
          .acquireReference();
    }

    synchronized void recordDeployment(String objectName) {
      if (!objectName.equals(deployedObject)) evictDefinitions(deployedObject::equals);
      deployedObject = objectName;
    }

    synchronized void forgetDefinitions() {
      isForgotten = true;
      evictDefinitions(_ -> true);
    }

    private void evictDefinitions(Predicate<String> isEvicted) {
      for (String name : definitionsByObject.keySet().stream().filter(isEvicted).toList())
        Objects.requireNonNull(definitionsByObject.remove(name)).releaseReference();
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
  private final @Nullable Lease lease;

  JobCatalog(ObjectStore objects, JobLoader loader) {
    this(objects, loader, new ConcurrentHashMap<>(), null, null);
  }

  private JobCatalog(
      ObjectStore objects,
      JobLoader loader,
      Map<String, CachedJob> jobsById,
      @Nullable Scheduler retryScheduler,
      @Nullable Lease lease) {
    this.objects = objects;
    this.loader = loader;
    this.jobsById = jobsById;
    this.retryScheduler = retryScheduler;
    this.lease = lease;
  }

  /** Returns a view that reads definitions and jars through an outage of the snapshot store. */
  JobCatalog withRetries(Scheduler scheduler) {
    return new JobCatalog(
        new RetryingObjectStore(objects, scheduler), loader, jobsById, scheduler, lease);
  }

  /** Returns a view for a caller that runs the code of the jobs that it loads. */
  JobCatalog withLease(Lease newLease) {
    return new JobCatalog(objects, loader, jobsById, retryScheduler, newLease);
  }

  /** Blocks. {@code savedParameterNames} are those of the checkpoint to continue from, if known. */
  LoadedJob loadJob(
      String jobId, String definitionObject, @Nullable Set<String> savedParameterNames)
      throws IOException {
    KeptWindows windows = getJob(jobId).windows;
    CachedDefinition cached = loadDefinition(jobId, definitionObject);
    try {
      return buildJob(cached, savedParameterNames, windows);
    } finally {
      if (lease == null) cached.releaseReference();
      else lease.addDefinition(cached);
    }
  }

  private LoadedJob buildJob(
      CachedDefinition cached, @Nullable Set<String> savedParameterNames, KeptWindows windows)
      throws IOException {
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
        Objects.requireNonNullElse(cached.definition.jarObject(), ""),
        new ExecutionPlan(graph),
        arguments,
        callLoader(() -> cached.loader.getContextClassLoader(cached.definition)),
        windows);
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
    CachedJob job = jobsById.remove(jobId);
    if (job != null) job.forgetDefinitions();
  }

  /** Forgets all other jobs. */
  void retainJobs(Collection<String> jobIds) {
    for (String jobId : jobsById.keySet()) {
      if (!jobIds.contains(jobId)) forgetJob(jobId);
    }
  }
}
