package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.Checks.checkThat;

import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.SinkPosition;
import dev.weir.state.Snapshots;
import dev.weir.state.StateHandle;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import dev.weir.testkit.simulation.MemoryObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks that each object that the job's record needs exists, for as long as it needs it. */
final class StorageChecker {
  private final MemoryObjectStore objects;
  private final Map<String, CheckpointManifest> manifestsByName = new HashMap<>();
  private final Map<StateHandle, Set<String>> stateObjectsByHandle = new HashMap<>();
  private final Set<String> neededNames = new HashSet<>();
  private final Set<String> reservedNames = new HashSet<>();
  private JobRecord latestRecord;
  private String currentDefinition = "";
  private List<String> collectedCopies = List.of();

  StorageChecker(MemoryObjectStore objects) {
    this.objects = objects;
    objects.addDeletionObserver(
        name ->
            checkThat(
                !neededNames.contains(name), "P1: the referenced object %s was deleted", name));
  }

  Set<String> getNeededNames() {
    return neededNames;
  }

  String getJobPrefix() {
    return JobRecord.getPrefix(latestRecord.id());
  }

  List<StateHandle> listSavedHandles() {
    return readManifest(latestRecord, latestRecord.checkpoints().saved()).streamHandles().toList();
  }

  /**
   * Returns the objects that are no longer needed, and that a collection may delete once the saved
   * checkpoint is published.
   */
  List<String> listGarbage() {
    String prefix = getJobPrefix();
    long savedCheckpoint = latestRecord.checkpoints().saved().checkpoint();
    return objects.listObjects(prefix).stream()
        .map(ObjectInfo::name)
        .filter(
            name -> !neededNames.contains(name) && !UploadNames.containsAnyTry(reservedNames, name))
        .filter(
            name ->
                ObjectNames.parseCheckpoint(name.substring(prefix.length())).orElse(Long.MAX_VALUE)
                    <= savedCheckpoint)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  void checkRecord(JobRecord job) {
    latestRecord = job;
    List<String> names = new ArrayList<>();
    if (job.configuration() != null)
      names.addAll(listDefinitionCopies(job.configuration().definitionObject()));
    CheckpointLog log = job.getRetainedCheckpoints();
    List<CheckpointRef> restorable = new ArrayList<>(log.savepoints());
    if (log.saved() != null) restorable.add(log.saved());
    if (log.published() != null) restorable.add(log.published());
    log.unpublished().stream()
        .filter(ref -> ref.checkpoint() > log.getPublishedNumber())
        .forEach(restorable::add);
    for (CheckpointRef checkpoint : restorable) {
      names.add(checkpoint.manifestObject());
      readManifest(job, checkpoint)
          .streamHandles()
          .forEach(handle -> names.addAll(listStateObjects(job, handle)));
    }
    for (CheckpointRef checkpoint : listBacklog(job)) {
      names.add(checkpoint.manifestObject());
      readManifest(job, checkpoint).output().forEach(part -> names.add(part.object()));
    }
    neededNames.clear();
    for (String relativeName : names) {
      String name = ObjectNames.resolveName(JobRecord.getPrefix(job.id()), relativeName);
      checkThat(objects.containsObject(name), "P1: the referenced object %s is missing", name);
      neededNames.add(name);
    }
  }

  /** Returns all checkpoints that some sink lacks. */
  private List<CheckpointRef> listBacklog(JobRecord job) {
    List<CheckpointRef> backlog = new ArrayList<>();
    long first =
        job.checkpoints().sinks().values().stream()
            .filter(SinkPosition::isBehind)
            .mapToLong(SinkPosition::firstUnpublished)
            .min()
            .orElse(0);
    List<CheckpointRef> refs = job.checkpoints().unpublished();
    while (!refs.isEmpty()) {
      refs.stream().filter(ref -> ref.checkpoint() >= first).forEach(backlog::add);
      refs =
          refs.getFirst().checkpoint() > first
              ? readManifest(job, refs.getFirst()).backlog()
              : List.of();
    }
    return backlog;
  }

  /**
   * A copy whose deletion was sent before its definition became current does not count, so the
   * submission must have stored another.
   */
  private List<String> listDefinitionCopies(String definition) {
    List<String> copies =
        objects.listObjects(getJobPrefix() + ContentObjects.getCopyPrefix(definition)).stream()
            .map(ObjectInfo::name)
            .collect(Collectors.toCollection(ArrayList::new));
    if (!definition.equals(currentDefinition)) {
      currentDefinition = definition;
      collectedCopies = copies.stream().filter(objects::isDeletionRequested).toList();
    }
    copies.removeAll(collectedCopies);
    checkThat(!copies.isEmpty(), "P1: the definition %s is missing", definition);
    return copies.stream().map(name -> name.substring(getJobPrefix().length())).toList();
  }

  CheckpointManifest readManifest(JobRecord job, CheckpointRef checkpoint) {
    return manifestsByName.computeIfAbsent(
        checkpoint.manifestObject(),
        name -> {
          try {
            return CheckpointManifest.FORMAT.readDocument(getJobObjects(job), name);
          } catch (IOException exception) {
            throw new AssertionError("P1: cannot read the saved manifest " + name, exception);
          }
        });
  }

  private Set<String> listStateObjects(JobRecord job, StateHandle handle) {
    if (handle.rootObject() == null) return Set.of();
    return stateObjectsByHandle.computeIfAbsent(
        handle,
        _ -> {
          try {
            Set<String> names = Snapshots.listReferencedObjects(getJobObjects(job), handle);
            for (String name : SnapshotRoot.loadRoot(getJobObjects(job), handle).reservedNames()) {
              names.remove(name);
              reservedNames.add(JobRecord.getPrefix(job.id()) + name);
            }
            return names;
          } catch (IOException exception) {
            throw new AssertionError("P1: cannot read the saved snapshot " + handle, exception);
          }
        });
  }

  private ObjectStore getJobObjects(JobRecord job) {
    return objects.withPrefix(JobRecord.getPrefix(job.id()));
  }
}
