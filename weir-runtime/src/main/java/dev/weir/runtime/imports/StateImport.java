package dev.weir.runtime.imports;

import static dev.weir.runtime.imports.ImportObjects.COMPLETIONS;
import static dev.weir.runtime.imports.ImportObjects.PARTITIONS;
import static dev.weir.runtime.imports.ImportObjects.RANGES;
import static dev.weir.runtime.imports.ImportObjects.SHARDS;

import dev.weir.api.ConfigurationException;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.collection.GarbageFinder;
import dev.weir.runtime.collection.ObjectAudit;
import dev.weir.runtime.concurrent.ParallelCalls;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.imports.ImportObjects.Completion;
import dev.weir.runtime.imports.ImportObjects.PartitionRows;
import dev.weir.runtime.imports.ImportObjects.RangeState;
import dev.weir.runtime.imports.ImportObjects.ShardRows;
import dev.weir.state.StateHandle;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One shard of an import. Each step skips the partitions and ranges that have a stored result, so a
 * repetition continues a process that was killed. Its methods block.
 *
 * <p>Invariant: the manifest is stored only when every row of every shard is in a stored range, and
 * a job can start from nothing else.
 *
 * <p>Invariant: a manifest has the rows of each shard's last successful read. A build announces the
 * manifest and then checks that the rows are current, and a read deletes its earlier rows and then
 * looks for an announcement, so at least one of them sees the other.
 */
public final class StateImport {
  /** The work of one partition, and the digest of what it reads. */
  private record PartitionRead(String digest, Callable<PartitionRows> call) {}

  private final String name;
  private final SavepointOrigin origin;
  private final ImportPlan plan;
  private final String planDigest;
  private final int shard;
  private final ObjectStore objects;
  private final ImportResources resources;
  private final Consumer<String> progressListener;

  public StateImport(
      String name,
      ImportPlan plan,
      int shard,
      ObjectStore store,
      ImportResources resources,
      Consumer<String> progressListener) {
    this.name = name;
    this.plan = plan;
    this.shard = shard;
    this.resources = resources;
    this.progressListener = progressListener;
    origin = SavepointOrigin.forImport(name, /* isInputReplaced= */ false);
    planDigest = plan.computeDigest();
    objects = store.withPrefix(JobRecord.getPrefix(origin.jobName()));
  }

  /** Runs both steps of an import that has one shard, and returns its manifest. */
  public CheckpointManifest importRows() throws IOException, InterruptedException {
    List<PartitionRead> reads = listReads();
    String checkpointId = computeCheckpointId(reads.stream().map(PartitionRead::digest));
    checkNoOtherCompletion(checkpointId);
    if (findManifest(checkpointId).isEmpty()) storeRows(reads);
    return buildRanges(checkpointId).orElseThrow();
  }

  /** Stores the rows of this shard's sources, instead of any earlier ones. */
  public void readRows() throws IOException, InterruptedException {
    checkIncomplete();
    List<PartitionRead> reads = listReads();
    checkIncomplete();
    storeRows(reads);
  }

  /** The manifest is listed last, because its announcement is deleted after it is stored. */
  private void checkIncomplete() throws IOException {
    checkNoOtherCompletion(/* checkpointId= */ "");
    if (!listManifestNames().isEmpty()) throw createCompletedFailure();
  }

  private void checkNoOtherCompletion(String checkpointId) throws IOException {
    if (COMPLETIONS.listNamesByKey(objects).keySet().stream().allMatch(checkpointId::equals))
      return;
    throw createRefusal(
        "A build is completing the import %s with the rows that were read before, so it cannot get other rows. Choose another --name."
            .formatted(name));
  }

  /** Builds this shard's ranges. Returns the manifest, unless other shards' ranges are missing. */
  public Optional<CheckpointManifest> buildRanges() throws IOException, InterruptedException {
    return buildRanges(planDigest);
  }

  private Optional<CheckpointManifest> buildRanges(String idPrefix)
      throws IOException, InterruptedException {
    try {
      if (findManifest(idPrefix).isEmpty() && !buildMissingRanges()) return Optional.empty();
    } catch (ObjectNotFoundException | RequestException failure) {
      // Another shard may have completed the import, and deleted the intermediate results.
      if (findManifest(idPrefix).isEmpty()) throw failure;
    }
    List<String> names = listNames(ObjectNames.DATA_PREFIX).toList();
    Optional<CheckpointManifest> manifest = findManifest(names, idPrefix);
    if (manifest.isPresent()) deleteUnusedObjects(names);
    return manifest;
  }

  /** Makes each job that starts from now on read this import's tables, instead of copying them. */
  public void shareTables() throws IOException {
    if (!objects.listObjects(SavepointOrigin.SHARED_IMPORT_PREFIX).isEmpty()) return;
    var _ =
        objects.uploadObject(
            ImportObjects.createNames(SavepointOrigin.SHARED_IMPORT_PREFIX + "do-not-delete"),
            "Jobs read the objects of this import. Deleting them loses those jobs' state.\n"
                .getBytes(StandardCharsets.UTF_8));
  }

  public void checkNotShared() throws IOException {
    if (objects.listObjects(SavepointOrigin.SHARED_IMPORT_PREFIX).isEmpty()) return;
    throw createRefusal(
        "The import %s was begun with --share-tables. Pass that flag again, or choose another --name."
            .formatted(name));
  }

  /** An import that fails from here on must not be completed with this shard's earlier rows. */
  private List<PartitionRead> listReads() throws IOException {
    SHARDS.deleteResults(objects, shard + "-");
    List<PartitionRead> reads = new ArrayList<>();
    for (int index = 0; index < plan.inputs().size(); index++)
      addReads(index, plan.inputs().get(index), reads);
    return reads;
  }

  private <T extends Record> void addReads(
      int inputIndex, ImportPlan.Input<T> input, List<PartitionRead> reads) throws IOException {
    Source<T> source = input.source();
    if (source == null) return;
    for (PartitionPosition start : source.discoverPartitions(List.of())) {
      String digest =
          ImportObjects.computeDigest(
              planDigest, inputIndex, source.describePartition(start), start.details());
      reads.add(
          new PartitionRead(
              digest,
              () ->
                  new RowPartitioner<>(
                          input,
                          source,
                          start,
                          plan.parallelism(),
                          objects,
                          resources.getBufferBytes())
                      .partitionRows(digest, inputIndex)));
    }
  }

  private void storeRows(List<PartitionRead> reads) throws IOException, InterruptedException {
    Map<String, List<String>> namesByKey = PARTITIONS.listNamesByKey(objects);
    List<Callable<PartitionRows>> calls = new ArrayList<>();
    for (PartitionRead read : reads) {
      List<String> storedNames = namesByKey.get(read.digest());
      calls.add(
          () -> {
            if (storedNames != null) return PARTITIONS.readResult(objects, storedNames);
            PartitionRows rows = read.call().call();
            var _ = PARTITIONS.storeResult(objects, read.digest(), rows);
            progressListener.accept(
                "Read %d rows of %s".formatted(rows.rowCount(), rows.description()));
            return rows;
          });
    }
    ShardRows rows = new ShardRows(ParallelCalls.runCalls(resources.threadCount(), calls));
    var _ = SHARDS.storeResult(objects, shard + "-" + planDigest, rows);
  }

  /** Returns the partitions of all shards, in the order of their rows. */
  private List<PartitionRows> loadPartitions() throws IOException {
    Map<String, List<String>> namesByKey = SHARDS.listNamesByKey(objects);
    Map<String, Integer> shardsByDigest = new HashMap<>();
    List<PartitionRows> partitions = new ArrayList<>();
    for (int index = 0; index < plan.shardCount(); index++) {
      List<String> names = namesByKey.get(index + "-" + planDigest);
      if (names == null)
        throw createRefusal(
            "--step read of --shard %d has not succeeded with this job, its parameters, and this --watermark, --parallelism and --shards"
                .formatted(index));
      for (PartitionRows partition : SHARDS.readResult(objects, names).partitions()) {
        Integer otherIndex = shardsByDigest.put(partition.digest(), index);
        if (otherIndex != null)
          throw createRefusal(
              "The shards %d and %d have both read %s. Give each shard its own files, and repeat --step read."
                  .formatted(otherIndex, index, partition.description()));
        partitions.add(partition);
      }
    }
    partitions.sort(Comparator.comparingInt(PartitionRows::inputIndex));
    return partitions;
  }

  /**
   * Returns false if other shards have not finished. That needs no listing of the tables, which
   * would take every shard of a large import a minute.
   */
  private boolean buildMissingRanges() throws IOException, InterruptedException {
    List<PartitionRows> partitions = loadPartitions();
    String checkpointId = computeCheckpointId(partitions.stream().map(PartitionRows::digest));
    Set<String> storedKeys = RANGES.listNamesByKey(objects).keySet();
    Map<String, List<String>> keysByFunction = new HashMap<>();
    List<String> ownKeys = new ArrayList<>();
    List<Callable<RangeState>> calls = new ArrayList<>();
    for (String function : plan.listFunctionNames()) {
      List<PartitionRows> own = selectPartitions(partitions, function);
      for (int range = 0; range < plan.parallelism() && !own.isEmpty(); range++) {
        String key = ImportObjects.computeDigest(checkpointId, function, range);
        keysByFunction.computeIfAbsent(function, _ -> new ArrayList<>()).add(key);
        if (range % plan.shardCount() != shard) continue;
        ownKeys.add(key);
        if (!storedKeys.contains(key)) calls.add(createBuild(own, function, range, key));
      }
    }
    var _ = ParallelCalls.runCalls(resources.threadCount(), calls);
    Map<String, List<String>> namesByKey = RANGES.listNamesByKey(objects);
    if (!keysByFunction.values().stream().allMatch(namesByKey.keySet()::containsAll))
      return !namesByKey.keySet().containsAll(ownKeys); // Only a completion deletes results.
    storeManifest(checkpointId, partitions, keysByFunction, namesByKey);
    return true;
  }

  private List<PartitionRows> selectPartitions(List<PartitionRows> partitions, String function) {
    return partitions.stream()
        .filter(
            partition ->
                plan.inputs()
                    .get(partition.inputIndex())
                    .definition()
                    .functionName()
                    .equals(function))
        .toList();
  }

  private Callable<RangeState> createBuild(
      List<PartitionRows> partitions, String function, int range, String key) {
    return () -> {
      RangeState state =
          new RangeBuilder(plan, partitions, function, range, objects, resources).buildRange();
      var _ = RANGES.storeResult(objects, key, state);
      progressListener.accept(
          "Built range %d of %s from %d rows".formatted(range, function, state.rowCount()));
      return state;
    };
  }

  private void storeManifest(
      String checkpointId,
      List<PartitionRows> partitions,
      Map<String, List<String>> keysByFunction,
      Map<String, List<String>> namesByKey)
      throws IOException {
    List<OperatorSnapshot> operators = new ArrayList<>();
    JobShape shape = plan.template().shape();
    long rowCount = 0;
    for (OperatorSnapshot operator : plan.template().operators()) {
      List<StateHandle> handles = new ArrayList<>();
      for (String key : keysByFunction.getOrDefault(operator.name(), List.of())) {
        RangeState state = RANGES.readResult(objects, Objects.requireNonNull(namesByKey.get(key)));
        handles.add(state.handle());
        rowCount += state.rowCount();
      }
      operators.add(operator.withHandles(handles));
      for (String state :
          plan.listOmittedTimeMaps(operator.name(), selectPartitions(partitions, operator.name())))
        shape = shape.expireTimeMap(operator.name(), state, operator.watermark());
    }
    long expectedRowCount = partitions.stream().mapToLong(PartitionRows::rowCount).sum();
    if (rowCount != expectedRowCount)
      throw new IllegalStateException(
          "The ranges have rowCount=%d, expected %d".formatted(rowCount, expectedRowCount));
    if (partitions.isEmpty())
      throw new ConfigurationException(
          "The import has no input; the job reads them from %s"
              .formatted(
                  plan.inputs().stream()
                      .map(input -> "--" + input.definition().flagName())
                      .distinct()
                      .toList()));
    if (findManifest(checkpointId).isPresent()) return;
    announceManifest(checkpointId);
    if (!plan.template().jobId().isEmpty())
      new ExportMarkers(objects)
          .storeMarker(
              new JobRecord.Ancestor(plan.template().jobId(), plan.template().checkpoint()));
    CheckpointManifest manifest =
        new CheckpointManifest(
            origin.jobName(),
            origin.checkpoint(),
            checkpointId,
            shape,
            plan.template().sources(),
            operators,
            List.of());
    String objectName =
        ObjectNames.createName(
            origin.checkpoint(), /* epoch= */ 0, "manifest-" + UUID.randomUUID());
    var _ =
        objects.uploadObject(
            new UploadNames(objectName), CheckpointManifest.FORMAT.encodeDocument(manifest));
  }

  private void announceManifest(String checkpointId) throws IOException {
    String announcement = COMPLETIONS.storeResult(objects, checkpointId, new Completion(shard));
    try {
      if (!checkpointId.equals(
          computeCheckpointId(loadPartitions().stream().map(PartitionRows::digest))))
        throw createRefusal(
            "A shard of the import %s has read other rows during this build. Repeat the build."
                .formatted(name));
    } catch (ObjectNotFoundException | RequestException failure) {
      objects.deleteObjects(List.of(announcement));
      throw failure;
    }
  }

  private String computeCheckpointId(Stream<String> partitionDigests) {
    return planDigest + "-" + ImportObjects.computeDigest(partitionDigests.toList());
  }

  /** Refuses a manifest whose {@code checkpointId} does not start with {@code idPrefix}. */
  private Optional<CheckpointManifest> findManifest(String idPrefix) throws IOException {
    return findManifest(listManifestNames(), idPrefix);
  }

  private Optional<CheckpointManifest> findManifest(List<String> names, String idPrefix)
      throws IOException {
    Optional<String> manifestName = names.stream().filter(ObjectNames::isManifestName).findFirst();
    if (manifestName.isEmpty()) return Optional.empty();
    CheckpointManifest manifest =
        CheckpointManifest.FORMAT.readDocument(objects, manifestName.get());
    if (!String.valueOf(manifest.checkpointId()).startsWith(idPrefix))
      throw createCompletedFailure();
    return Optional.of(manifest);
  }

  private List<String> listManifestNames() throws IOException {
    return listNames(ObjectNames.DATA_PREFIX).filter(ObjectNames::isManifestName).toList();
  }

  private Stream<String> listNames(String prefix) throws IOException {
    return objects.listObjects(prefix).stream().map(ObjectInfo::name);
  }

  /** Two shards that end together store a manifest each. */
  private void deleteUnusedObjects(List<String> dataNames) throws IOException {
    List<String> names = new ArrayList<>(dataNames);
    Set<String> usedNames = new HashSet<>();
    List<String> manifestNames = names.stream().filter(ObjectNames::isManifestName).toList();
    for (String manifestName : new ObjectAudit(objects).selectCompleteManifests(manifestNames))
      usedNames.addAll(GarbageFinder.readReferences(objects, manifestName));
    names.removeAll(usedNames);
    names.addAll(listNames(ImportObjects.WORK_PREFIX).toList());
    objects.deleteObjects(names);
  }

  private RequestException createCompletedFailure() {
    return createRefusal(
        "The import %s is complete, and cannot get other rows or settings. Choose another --name."
            .formatted(name));
  }

  private static RequestException createRefusal(String message) {
    return new RequestException(RequestException.Reason.REFUSED, message);
  }
}
