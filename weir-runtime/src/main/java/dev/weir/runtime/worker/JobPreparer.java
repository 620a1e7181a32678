package dev.weir.runtime.worker;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.JobGraph;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Node;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.Sink;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.RecordJson;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.checkpoint.StartPoint;
import dev.weir.runtime.concurrent.JobScheduler;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.control.ClockJumpDecisions;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.MessageCodec;
import dev.weir.runtime.publish.OutputCheck;
import dev.weir.state.StateHandle;
import dev.weir.state.snapshot.SnapshotCopier;
import dev.weir.state.snapshot.StateDescriptor;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that a job's code, state, input and output belong together, and then stores the manifest
 * that the job starts from. Blocks. Until all checks have passed, it changes nothing.
 *
 * <p>Invariant: a version is checked against the last checkpoint that tasks have taken. A version
 * that has taken none leaves only the start positions of the partitions that it has added, so the
 * previous version can resume. No state depends on a source that has read nothing, so unless it is
 * the first, it may be removed or get another location.
 */
final class JobPreparer {
  /**
   * Every manifest, and some messages, hold the positions of all partitions. This is about one
   * frame.
   */
  private static final int MAX_POSITION_BYTES = 34 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(JobPreparer.class);

  private final Platform platform;
  private final JobCatalog catalog;
  private final Command.Prepare command;
  private final ObjectStore objects;
  private final ObjectStore savedObjects;
  private final @Nullable CheckpointRef savedRef;
  private final String workerName;

  /** The manifest of {@link #savedRef}, which an earlier preparation may have stored. */
  private final @Nullable CheckpointManifest restorePoint;

  /** The checkpoint whose state continues, or null if the job has read nothing. */
  private final @Nullable CheckpointManifest saved;

  private final StartPositions startPositions;

  private final JobCatalog.LoadedJob job;

  JobPreparer(Platform platform, JobCatalog catalog, Command.Prepare command, String workerName)
      throws IOException {
    this.workerName = workerName;
    this.platform = platform;
    this.catalog = catalog;
    this.command = command;
    objects = platform.objects().withPrefix(JobRecord.getPrefix(command.job().id()));
    StartPoint origin = command.origin();
    savedObjects =
        origin == null
            ? objects
            : platform.objects().withPrefix(JobRecord.getPrefix(origin.jobId()));
    List<CheckpointRef> originRefs =
        origin == null ? List.of() : OriginSelection.selectManifests(catalog, savedObjects, origin);
    savedRef = origin == null ? command.job().checkpoints().saved() : originRefs.getFirst();
    restorePoint =
        savedRef == null || isTrial()
            ? command.trialManifest()
            : CheckpointManifest.FORMAT.readDocument(savedObjects, savedRef.manifestObject());
    saved = readLastCheckpoint();
    List<CheckpointManifest> startManifests = new ArrayList<>();
    if (restorePoint != null) startManifests.add(restorePoint);
    for (CheckpointRef ref : originRefs.stream().skip(1).toList())
      startManifests.addFirst(
          CheckpointManifest.FORMAT.readDocument(savedObjects, ref.manifestObject()));
    if (saved != null) startManifests.add(saved);
    JobRecord.Configuration previous = command.job().configuration();
    startPositions =
        new StartPositions(
            isInputReplaced() ? List.of() : startManifests,
            previous == null ? Map.of() : previous.settings().clockJumpDecisions(),
            this::findPreviousLocation);
    JobCatalog.LoadedJob loadedJob = loadJob(command.configuration());
    // Unchanged code may declare its sources in another order in this process.
    job =
        restorePoint != null
                && isSameDefinition()
                && loadedJob.plan().describeNodes().equals(restorePoint.shape().graph())
            ? loadedJob.withPlan(loadedJob.plan().orderSources(restorePoint.sources()))
            : loadedJob;
  }

  private @Nullable CheckpointManifest readLastCheckpoint() throws IOException {
    if (savedRef == null || isTrial() || command.origin() != null) return restorePoint;
    if (savedRef.checkpoint() == 0) return null;
    Optional<CheckpointRef> taken = command.job().checkpoints().findLastCheckpoint();
    JobRecord.Origin origin = command.job().origin();
    if (taken.isEmpty() && origin != null)
      return ForkBaseline.readBaseline(
          platform.objects(), origin, Objects.requireNonNull(restorePoint));
    CheckpointRef last = taken.orElse(savedRef);
    return last.equals(savedRef)
        ? restorePoint
        : CheckpointManifest.FORMAT.readDocument(savedObjects, last.manifestObject());
  }

  private JobCatalog.LoadedJob loadJob(JobRecord.Configuration configuration) throws IOException {
    CheckpointManifest manifest = saved == null ? restorePoint : saved;
    return catalog.loadJob(
        command.job().id(),
        configuration.definitionObject(),
        manifest == null ? null : manifest.shape().parameters().keySet());
  }

  private boolean isSameDefinition() {
    JobRecord.Configuration previous = command.job().configuration();
    return previous != null
        && previous.definitionObject().equals(command.configuration().definitionObject());
  }

  CheckpointRef prepareJob() throws IOException {
    return JobScheduler.callWithClassLoader(job.classLoader(), this::createRestorePoint);
  }

  /** Input that was accepted stays so, although its positions grow as it is read. */
  private void checkInputSize(List<SourceSnapshot> sources) {
    long partitionCount = sources.stream().mapToLong(source -> source.partitions().size()).sum();
    if (restorePoint != null && partitionCount <= restorePoint.streamPositions().count()) return;
    long byteCount =
        sources.stream()
            .flatMap(source -> source.partitions().stream())
            .mapToLong(partition -> RecordJson.encodeRecord(partition).length)
            .sum();
    if (byteCount > MAX_POSITION_BYTES)
      throw new ConfigurationException(
          "The input has %d files or partitions, whose positions need %d MiB, and the limit is %d MiB. Combine the files, or divide them among several jobs."
              .formatted(
                  partitionCount, Math.ceilDiv(byteCount, 1 << 20), MAX_POSITION_BYTES >> 20));
  }

  private CheckpointRef createRestorePoint() throws IOException {
    CheckpointLog log = command.job().checkpoints();
    StartPoint origin = command.origin();
    if (restorePoint != null) checkDefinition(restorePoint.shape());
    Map<String, JobShape.OperatorShape> savedShapes = readSavedShapes();
    SortedMap<String, StateDeclarations> functions = new TreeMap<>();
    for (Node node : job.plan().getGraph().nodes()) {
      if (node instanceof KeyedNode<?, ?, ?> keyed)
        functions.put(
            node.name(),
            StateDeclarations.collectDeclarations(keyed, savedShapes.get(node.name())));
    }
    if (saved != null) checkCompatibility(saved, savedShapes, functions);
    checkNewParameters();
    Map<String, JobShape.StreamKey> savedKeys = readSavedKeys();
    Map<String, JobShape.StreamKey> streamKeys = continueStreams(savedKeys);
    ClockMigration migration = new ClockMigration(job.plan(), platform.scheduler());
    SavedClocks clocks = new SavedClocks(job.plan(), migrateClocks(migration), isInputReplaced());
    List<SourceSnapshot> sources = new ArrayList<>();
    for (SourceNode<?> node : job.plan().listSources())
      sources.add(callServer(() -> discoverPartitions(node, clocks)));
    checkInputSize(sources);
    checkNewRejections(sources, migration);
    checkRetainedDecisions(sources);
    EventTimeUpgrade upgrade = new EventTimeUpgrade(job.plan(), clocks, sources);
    List<OperatorSnapshot> operators = new ArrayList<>();
    Map<String, JobShape.OperatorShape> shapes = new TreeMap<>();
    for (Map.Entry<String, StateDeclarations> function : functions.entrySet()) {
      String name = function.getKey();
      OperatorSnapshot operator = upgrade.continueFunction(name);
      Map<String, JobShape.Expiry> expiries = collectExpiries(savedShapes.get(name));
      operators.add(operator);
      JobShape.OperatorShape shape =
          function
              .getValue()
              .describeShape(
                  (state, retentionMillis) ->
                      upgrade.continueTimeMap(
                          operator,
                          state,
                          expiries.getOrDefault(
                              state,
                              new JobShape.Expiry(retentionMillis, StateDescriptor.NOT_EXPIRED)),
                          retentionMillis));
      MessageCodec.checkPart("The function " + name, shape);
      shapes.put(name, TableUpgrade.continueFunction(saved, name, shape));
    }
    Sink sink = job.plan().getGraph().sink();

    Optional<CommitRecord> lastCommit = callServer(sink::readLastCommit);
    // In a trial, the job's own output advances while it is being checked.
    if (!isTrial()
        || lastCommit.filter(commit -> commit.jobId().equals(command.job().id())).isEmpty())
      OutputCheck.checkLastCommit(sink, lastCommit, command.job().id(), log);
    if (isTrial()) return Objects.requireNonNull(savedRef);
    OutputCheck.checkOffsets(sink, lastCommit, objects, log);

    if (origin != null && origin.continuesOutput()) {
      new OldOutputCheck(catalog, savedObjects, Objects.requireNonNull(saved)).checkOutput();
    }

    Map<String, Integer> shardCounts =
        command.isSubmission()
            ? callServer(() -> prepareStreams(sink, savedKeys))
            : Objects.requireNonNull(restorePoint).shape().shardCounts();
    long checkpoint = savedRef == null ? 0 : savedRef.checkpoint();
    if (origin != null) operators = copyState(operators, origin);
    CheckpointManifest manifest =
        new CheckpointManifest(
            command.job().id(),
            checkpoint,
            savedRef == null ? null : savedRef.checkpointId(),
            new JobShape(
                job.jobType(),
                job.parameters(),
                job.parameterTexts(),
                job.plan().describeNodes(),
                shapes,
                sink.getClass().getName(),
                StreamUpgrade.describeColumns(job.plan().getGraph()),
                streamKeys,
                shardCounts,
                new TreeMap<>(command.configuration().settings().clockJumpDecisions())),
            upgrade.listSources(),
            operators,
            List.of(),
            startPositions.listReplacedSources());
    MessageCodec.checkPart("The job", manifest.shape());
    String name =
        objects.uploadObject(
            new UploadNames(createName(checkpoint, "manifest")),
            CheckpointManifest.FORMAT.encodeDocument(manifest));
    return manifest.createRef(
        name,
        savedRef == null ? platform.scheduler().getEpochMillis() : savedRef.triggerEpochMillis());
  }

  private @Nullable CheckpointManifest migrateClocks(ClockMigration migration) throws IOException {
    CheckpointManifest manifest = saved;
    if (manifest == null) return null;
    ClockJumpDecisions decisions =
        new ClockJumpDecisions(command.configuration().settings().clockJumpDecisions());
    return callServer(() -> migration.migrateManifest(manifest, decisions, !isInputReplaced()));
  }

  private boolean isInputReplaced() {
    return command.origin() != null && command.origin().isInputReplaced();
  }

  private boolean isTrial() {
    return command.trialManifest() != null;
  }

  /** Returns the shard counts. Those of removed streams are kept, in case a stream returns. */
  private Map<String, Integer> prepareStreams(Sink sink, Map<String, JobShape.StreamKey> savedKeys)
      throws IOException {
    List<OutputSchema<?>> streams = job.plan().getGraph().getOutputSchemas();
    if (saved != null && command.origin() == null)
      sink.checkSavedStreams(streams, StreamUpgrade.listUpsertKeys(saved.shape(), savedKeys));
    Map<String, Integer> shardCounts =
        new TreeMap<>(
            sink.prepareStreams(streams, command.configuration().settings().parallelism()));
    if (saved == null || command.origin() != null || !sink.isOrderedPerShard()) return shardCounts;
    Map<String, Integer> keptCounts = new TreeMap<>(saved.shape().shardCounts());
    streams.stream()
        .filter(stream -> stream.keyColumns().isEmpty())
        .forEach(stream -> keptCounts.remove(stream.name()));
    boolean hasOutput = command.job().checkpoints().findLastCheckpoint().isPresent();
    keptCounts.forEach(
        (stream, count) -> {
          int actualCount = shardCounts.getOrDefault(stream, count);
          if (hasOutput && actualCount < count) {
            throw new ConfigurationException(
                "The stream %s has %d partitions in %s, but the job assigns its keys to %d. Add partitions until it has %d, and resume the job."
                    .formatted(stream, actualCount, sink.describeLocation(), count, count));
          }
          shardCounts.put(stream, Math.min(actualCount, count));
        });
    return shardCounts;
  }

  /**
   * Repeats a call to the input or output through an outage, if an operator resumes a job. The
   * address in a first submission may be wrong, and a running job repeats its own preparation.
   */
  private <T> T callServer(Retrier.IoCall<T> call) throws IOException {
    if (!command.isSubmission() || command.job().configuration() == null) return call.call();
    // weir run recovers from a crash by a submission, and a recovery has no time limit.
    boolean isRecovery =
        !command.allowsNewParameters() && command.job().needsAttempt() && isSameDefinition();
    return isRecovery
        ? RetryingObjectStore.callUntilAnswered(platform.scheduler(), call)
        : RetryingObjectStore.callThroughOutage(platform.scheduler(), call);
  }

  private void checkCompatibility(
      CheckpointManifest saved,
      Map<String, JobShape.OperatorShape> savedShapes,
      Map<String, StateDeclarations> functions) {
    savedShapes.forEach(
        (name, operator) -> {
          StateDeclarations declarations = functions.get(name);
          if (declarations == null && TableUpgrade.isTableFunction(saved, name)) return;
          if (declarations == null)
            throw new ConfigurationException(
                "The job no longer has the function %s, whose saved state would be lost"
                    .formatted(name));
          declarations.checkCompatibility(operator);
        });
    TableUpgrade.checkSources(saved, job.plan().listSources());
    for (SourceSnapshot source : saved.sources()) {
      if (!source.isTable()
          && !source.hasReadNothing()
          && job.plan().listSources().stream()
              .noneMatch(node -> node.name().equals(source.name()))) {
        throw new ConfigurationException(
            "The job no longer has the source %s, whose saved positions would be lost"
                .formatted(source.name()));
      }
    }
    String firstSourceName = saved.sources().getFirst().name();
    if (!job.plan().listSources().getFirst().name().equals(firstSourceName)) {
      throw new ConfigurationException(
          "The source %s must remain the first, because commit records and --on-clock-jump name its partitions by number alone. Call readSource for it before any other."
              .formatted(firstSourceName));
    }
  }

  private void checkNewParameters() {
    Map<String, String> savedValues = saved == null ? Map.of() : saved.shape().parameters();
    job.refusalsOfNewValues()
        .forEach(
            (name, message) -> {
              if (!Objects.equals(job.parameters().get(name), savedValues.get(name)))
                throw new ConfigurationException(message);
            });
  }

  private Map<String, JobShape.StreamKey> readSavedKeys() throws IOException {
    if (saved == null || command.origin() != null) return Map.of();
    Map<String, JobShape.StreamKey> savedKeys = saved.shape().streamKeys();
    return savedKeys != null
        ? savedKeys
        : StreamUpgrade.describeKeys(loadPreviousJob().orElse(job).plan().getGraph());
  }

  /** Checks the output streams against the saved ones, and returns the keys to save. */
  private Map<String, JobShape.StreamKey> continueStreams(
      Map<String, JobShape.StreamKey> savedKeys) {
    JobGraph graph = job.plan().getGraph();
    if (saved == null || command.origin() != null) return StreamUpgrade.describeKeys(graph);
    boolean hasStagedOutput = !isTrial() && !command.job().checkpoints().unpublished().isEmpty();
    if (hasStagedOutput) StreamUpgrade.checkStagedOutput(saved.shape(), savedKeys, graph);
    return StreamUpgrade.continueKeys(savedKeys, graph);
  }

  /**
   * Before manifest version 5, only the job's code has its stream keys and parameter texts. The
   * result is empty if that code cannot be loaded, so that only a new version can continue the job.
   */
  private Optional<JobCatalog.LoadedJob> loadPreviousJob() throws IOException {
    if (isSameDefinition()) return Optional.of(job);
    try {
      return Optional.of(loadJob(Objects.requireNonNull(command.job().configuration())));
    } catch (RuntimeException | ObjectNotFoundException | CorruptObjectException failure) {
      LOG.warn("Cannot load the previous version of job {}", command.job().name(), failure);
      return Optional.empty();
    }
  }

  private void checkDefinition(JobShape shape) throws IOException {
    if (!command.isSubmission()) DefinitionCheck.checkSameJob(shape, job, workerName);
    if (command.allowsNewParameters()) return;
    if (!shape.jobType().equals(job.jobType())) {
      throw new ConfigurationException(
          "The saved state belongs to the job %s, not %s"
              .formatted(shape.jobType(), job.jobType()));
    }
    Map<String, String> savedTexts = shape.parameterTexts();
    if (savedTexts == null)
      savedTexts = loadPreviousJob().map(JobCatalog.LoadedJob::parameterTexts).orElse(null);
    Optional<String> change = DefinitionCheck.findChangedParameter(shape, savedTexts, job);
    if (change.isEmpty()) return;
    // The parameters may return to those of the last checkpoint. If it has no texts, those of the
    // restore point stand in: they differ only if this checkpoint has allowed new parameters.
    if (saved != null) {
      Map<String, String> texts = saved.shape().parameterTexts();
      if (DefinitionCheck.findChangedParameter(
              saved.shape(), texts == null ? savedTexts : texts, job)
          .isEmpty()) return;
    }
    throw new ConfigurationException(
        change.get()
            + " Parameters change only through a savepoint: weir stop, then weir resume. Under weir run, add --upgrade after SIGTERM or a halt.");
  }

  /** Returns the saved partitions and the new ones, whose watermark starts at the job watermark. */
  private SourceSnapshot discoverPartitions(SourceNode<?> node, SavedClocks clocks)
      throws IOException {
    // A table's saved rows belong to its saved positions.
    SourceSnapshot savedSource =
        clocks.findSource(node).filter(_ -> node.isTable() || !isInputReplaced()).orElse(null);
    List<PartitionState> partitions =
        new ArrayList<>(savedSource == null ? List.of() : savedSource.partitions());
    StartPositions.Discovery discovery = discoverPositions(node, savedSource);
    List<PartitionPosition> positions = discovery.positions();
    if (!discovery.continuesSaved()) partitions.clear();
    if (positions.isEmpty())
      throw new ConfigurationException(
          "The input " + node.source().describeLocation() + " has no partitions");
    for (int partition = partitions.size(); partition < positions.size(); partition++) {
      if (positions.get(partition).partition() != partition) {
        throw new ConfigurationException(
            "The source %s returned partition %d at index %d"
                .formatted(node.name(), positions.get(partition).partition(), partition));
      }
      PartitionState added = clocks.createPartition(node, positions.get(partition));
      if (added.watermark() == Long.MAX_VALUE
          || (savedSource == null
              && !node.isTable()
              && command.job().goal().state() == JobState.FINISHED)) {
        throw new ConfigurationException(
            "The job has read its input to the end, so it cannot be extended with "
                + node.source().describeLocation());
      }
      partitions.add(added);
    }
    return new SourceSnapshot(node.name(), partitions, node.isTable());
  }

  /** A running job keeps the partitions of a bounded source, as it does in a recovery. */
  private StartPositions.Discovery discoverPositions(
      SourceNode<?> node, @Nullable SourceSnapshot savedSource) throws IOException {
    if (!command.isSubmission() && node.source().isBounded())
      return startPositions.continuePrevious(node, savedSource);
    if (node.isTable())
      return new StartPositions.Discovery(
          TableUpgrade.discoverPartitions(
              node, savedSource == null ? List.of() : savedSource.listPositions()),
          true);
    boolean isFirst = node.name().equals(job.plan().listSources().getFirst().name());
    return startPositions.discoverPartitions(node, savedSource, isFirst);
  }

  private Optional<String> findPreviousLocation(String sourceName) throws IOException {
    if (command.job().configuration() == null || command.origin() != null) return Optional.empty();
    return loadPreviousJob().stream()
        .flatMap(previous -> previous.plan().listSources().stream())
        .filter(previous -> previous.name().equals(sourceName))
        .map(previous -> previous.source().describeLocation())
        .findFirst();
  }

  /**
   * Returns the shapes of the saved functions. A trial reads no state root, because the running job
   * deletes them; its checks are repeated at the savepoint.
   */
  private Map<String, JobShape.OperatorShape> readSavedShapes() throws IOException {
    if (saved == null) return Map.of();
    return isTrial() ? saved.shape().operators() : LegacyShapes.completeShapes(saved, savedObjects);
  }

  /** Returns the expiry of each saved time map. */
  private static Map<String, JobShape.Expiry> collectExpiries(
      JobShape.@Nullable OperatorShape shape) {
    Map<String, JobShape.Expiry> expiries = new HashMap<>();
    if (shape == null) return expiries;
    shape
        .states()
        .forEach(
            (name, state) -> {
              if (state.expiry() != null) expiries.put(name, state.expiry());
            });
    return expiries;
  }

  /**
   * Refuses to add a rejection of a record that was already read, since it would have no effect.
   */
  private void checkNewRejections(List<SourceSnapshot> sources, ClockMigration migration) {
    JobRecord.Configuration previous = command.job().configuration();
    StartPoint origin = command.origin();
    Map<String, Boolean> earlier;
    if (origin != null && !origin.isInputReplaced()) {
      earlier =
          Objects.requireNonNullElse(
              Objects.requireNonNull(saved).shape().clockJumpDecisions(), Map.of());
    } else if (previous != null) {
      earlier = previous.settings().clockJumpDecisions();
    } else {
      return;
    }
    Map<String, Boolean> added =
        new TreeMap<>(command.configuration().settings().clockJumpDecisions());
    added.entrySet().removeAll(earlier.entrySet());
    added.values().removeIf(isAccepted -> isAccepted);
    ClockJumpDecisions rejections = new ClockJumpDecisions(added);
    for (int index = 0; index < sources.size(); index++) {
      for (PartitionPosition position : sources.get(index).listPositions()) {
        String partition =
            PartitionState.formatName(index, sources.get(index).name(), position.partition());
        for (long offset :
            rejections.getRecordDecisions(partition).headMap(position.offset()).keySet()) {
          if (migration.hasUsedDecision(partition, offset)) continue;
          throw new ConfigurationException(
              "Invalid --on-clock-jump %s:%d=reject: the job has read this partition up to offset=%d, and its rows stand. To reject the record, start a new job with this decision, or one from an earlier savepoint. Omit the decision if the job had it when it read the record."
                  .formatted(partition, offset, position.offset()));
        }
      }
    }
  }

  /** A decision names an offset, which at another location is that of another record. */
  private void checkRetainedDecisions(List<SourceSnapshot> sources) {
    JobRecord.Configuration previous = command.job().configuration();
    if (previous == null || command.origin() != null) return;
    DecisionCheck check =
        new DecisionCheck(
            new ClockJumpDecisions(previous.settings().clockJumpDecisions()),
            new ClockJumpDecisions(command.configuration().settings().clockJumpDecisions()));
    for (int index = 0; index < sources.size(); index++) {
      SourceSnapshot source = sources.get(index);
      // The first source's decisions have no source name, and it cannot be removed.
      boolean isAdded = index > 0 && startPositions.isAdded(source.name());
      if (!isAdded && !startPositions.isRelocated(source)) continue;
      check.checkSource(
          index, source, new ClockJumpDecisions(startPositions.getEarlierDecisions(source.name())));
    }
  }

  /** Returns a name that no other request uses, and that is kept until a later save. */
  private String createName(long restoredCheckpoint, String kind) {
    return ObjectNames.createName(
        Math.max(command.job().checkpoints().nextCheckpoint(), restoredCheckpoint + 1),
        command.job().epoch(),
        kind + "-" + command.requestId());
  }

  /** Copies a savepoint's roots, and also its tables unless their job keeps them for this one. */
  private List<OperatorSnapshot> copyState(List<OperatorSnapshot> operators, StartPoint origin)
      throws IOException {
    SnapshotCopier copier =
        new SnapshotCopier(
            platform.objects(),
            JobRecord.getPrefix(origin.jobId()),
            JobRecord.getPrefix(command.job().id()),
            createName(origin.getCheckpoint(), "copy") + "-");
    List<StateHandle> handles =
        operators.stream().flatMap(operator -> operator.handles().stream()).toList();
    Map<StateHandle, StateHandle> copies =
        origin.isShared() ? copier.shareSnapshots(handles) : copier.copySnapshots(handles);
    return operators.stream()
        .map(
            operator -> operator.withHandles(operator.handles().stream().map(copies::get).toList()))
        .toList();
  }
}
