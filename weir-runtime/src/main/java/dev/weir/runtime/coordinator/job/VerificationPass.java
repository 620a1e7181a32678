package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.collection.ObjectAudit;
import dev.weir.runtime.collection.TableCheck;
import dev.weir.runtime.collection.TableSelection;
import dev.weir.runtime.collection.VerificationMark;
import dev.weir.runtime.collection.VerificationMark.Exclusion;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.context.StoreRequests;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import dev.weir.state.StateHandle;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Has the workers read the roots of one checkpoint, and the tables that a {@link VerificationMark}
 * does not cover. Runs once, in the leader's event loop.
 */
final class VerificationPass {
  /** Bounds the duration of a request, and the roots in a worker's heap. */
  private static final int MAX_CHECKS_PER_REQUEST = 8;

  /**
   * The outcome of a pass.
   *
   * @param losses the cause for each missing or damaged object
   * @param isFullRead whether no mark has spared it a table
   */
  record Result(VerificationMark mark, SortedMap<String, String> losses, boolean isFullRead) {}

  /** {@code manifestMillis} is the manifest's modification time, or 0 if it is not listed. */
  private record Comparison(Map<StateHandle, Set<String>> suspectNames, long manifestMillis) {}

  private final JobContext job;
  private final StoreRequests.Group requests;
  private final CheckpointManifest manifest;
  private final String manifestObject;
  private final VerificationMark previous;
  private final SortedMap<String, String> losses = new TreeMap<>();
  private final List<Exclusion> exclusions = new ArrayList<>();
  private final Map<StateHandle, Map<String, Long>> skippedSizes = new LinkedHashMap<>();
  private boolean isRootLost;
  private long readByteCount;

  VerificationPass(
      JobContext job,
      StoreRequests.Group requests,
      CheckpointManifest manifest,
      String manifestObject,
      VerificationMark previous) {
    this.job = job;
    this.requests = requests;
    this.manifest = manifest;
    this.manifestObject = manifestObject;
    this.previous = previous.appliesTo(manifestObject) ? previous : VerificationMark.NONE;
  }

  /** Applies to a pass that reads all tables. */
  String describeProgress() {
    long stateByteCount = manifest.streamHandles().mapToLong(StateHandle::stateByteCount).sum();
    return "Workers have verified %d of the %d MiB of checkpoint %d."
        .formatted(
            Math.min(readByteCount, stateByteCount) >> 20,
            stateByteCount >> 20,
            manifest.checkpoint());
  }

  /** Checks nothing of the tables that the previous mark covers. */
  CompletableFuture<Result> readNewTables() {
    return readTables(-1, /* listsSkippedObjects= */ false)
        .thenApply(_ -> createResult(previous.storeMillis()));
  }

  /**
   * Also compares the covered objects with a listing, and reads each one that is not listed, too
   * short or modified. {@code rereadIndex} is that of {@link TableSelection}.
   */
  CompletableFuture<Result> checkAllTables(int rereadIndex) {
    return readTables(rereadIndex, /* listsSkippedObjects= */ true)
        .thenCompose(_ -> job.callSnapshotStore(this::compareWithListing))
        .thenCompose(
            comparison ->
                awaitAll(comparison.suspectNames().entrySet().stream().map(this::readSuspects))
                    .thenApply(_ -> createResult(comparison.manifestMillis())));
  }

  /** Snapshots whose roots are in one bundle share their earlier bundles too. */
  private CompletableFuture<Void> readTables(int rereadIndex, boolean listsSkippedObjects) {
    Map<String, List<TableCheck>> checksByRootObject = new LinkedHashMap<>();
    for (StateHandle handle : manifest.streamHandles().toList()) {
      if (handle.rootObject() == null) continue;
      TableSelection selection = previous.selectTables(handle.keyGroups(), rereadIndex);
      checksByRootObject
          .computeIfAbsent(handle.rootObject(), _ -> new ArrayList<>())
          .add(new TableCheck(handle, selection, /* partIndex= */ 0, listsSkippedObjects));
    }
    return awaitAll(
        checksByRootObject.values().stream()
            .flatMap(
                checks -> checks.stream().gather(Gatherers.windowFixed(MAX_CHECKS_PER_REQUEST)))
            .map(this::checkAllParts));
  }

  private CompletableFuture<Void> readSuspects(Map.Entry<StateHandle, Set<String>> suspects) {
    TableSelection selection = new TableSelection(manifestObject, suspects.getValue(), -1);
    return checkAllParts(
        List.of(new TableCheck(suspects.getKey(), selection, 0, /* listsSkippedObjects= */ false)));
  }

  private CompletableFuture<Void> checkAllParts(List<TableCheck> firstParts) {
    return checkParts(firstParts)
        .thenCompose(
            results ->
                awaitAll(
                    IntStream.range(0, results.size())
                        .mapToObj(
                            index -> checkLaterParts(firstParts.get(index), results.get(index)))));
  }

  private CompletableFuture<Void> checkLaterParts(
      TableCheck first, TableCheck.SnapshotResult result) {
    if (first.listsSkippedObjects()) skippedSizes.put(first.handle(), result.skippedSizes());
    excludeObjects(first.handle(), result.reservedNames());
    return awaitAll(
        IntStream.range(1, result.partCount())
            .mapToObj(index -> checkParts(List.of(first.forPart(index)))));
  }

  private CompletableFuture<List<TableCheck.SnapshotResult>> checkParts(List<TableCheck> checks) {
    String jobId = job.getRecord().id();
    return requests
        .sendRequest(id -> new Command.CheckTables(id, jobId, checks), Report.TablesChecked.class)
        .thenApply(
            report -> {
              for (int index = 0; index < checks.size(); index++)
                recordResult(checks.get(index), report.result().snapshots().get(index));
              return report.result().snapshots();
            });
  }

  private void recordResult(TableCheck check, TableCheck.SnapshotResult result) {
    isRootLost |= result.partCount() == 0;
    readByteCount += result.readByteCount();
    losses.putAll(result.losses());
    excludeObjects(check.handle(), result.losses().keySet());
  }

  private void excludeObjects(StateHandle handle, Collection<String> names) {
    if (!names.isEmpty()) exclusions.add(Exclusion.forObjects(handle.keyGroups(), names));
  }

  /** Blocks. No request runs meanwhile. */
  private Comparison compareWithListing() throws IOException {
    List<String> names =
        skippedSizes.values().stream().flatMap(sizes -> sizes.keySet().stream()).toList();
    ObjectAudit audit = new ObjectAudit(job.createRetryingObjects(), names);
    Map<StateHandle, Set<String>> suspectNames = new LinkedHashMap<>();
    for (Map.Entry<StateHandle, Map<String, Long>> task : skippedSizes.entrySet()) {
      for (Map.Entry<String, Long> object : task.getValue().entrySet()) {
        if (audit
            .findListedObject(object.getKey())
            .filter(listed -> listed.byteCount() >= object.getValue())
            .filter(listed -> !previous.isModified(listed))
            .isEmpty())
          suspectNames
              .computeIfAbsent(task.getKey(), _ -> new TreeSet<>())
              .add(ObjectNames.extractDataName(object.getKey()));
      }
    }
    return new Comparison(
        suspectNames,
        audit
            .findListedObject(manifestObject)
            .map(ObjectInfo::modifiedMillis)
            .filter(millis -> millis != ObjectInfo.UNKNOWN_TIME)
            .orElse(0L));
  }

  /** The tables of a lost root are unknown, so the mark then does not advance. */
  private Result createResult(long storeMillis) {
    VerificationMark mark =
        isRootLost
            ? previous
            : new VerificationMark(
                manifestObject,
                storeMillis == 0 ? previous.storeMillis() : storeMillis,
                List.of(),
                manifest.streamHandles().mapToLong(StateHandle::stateByteCount).sum(),
                previous.rereadCount(),
                previous.rereadEpochMillis());
    return new Result(mark.addExclusions(exclusions), losses, previous.manifestObject().isEmpty());
  }

  private static CompletableFuture<Void> awaitAll(Stream<CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }
}
