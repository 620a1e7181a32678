package dev.weir.runtime.worker;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.internal.ParameterLimit;
import dev.weir.runtime.backup.BackupSet;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.checkpoint.RecordJson;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.checkpoint.StartPoint;
import dev.weir.runtime.collection.VerificationMarks;
import dev.weir.runtime.concurrent.JobScheduler;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.control.ClockJumpDecisions;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.migration.ClockMigration;
import dev.weir.runtime.migration.ShapeMigration;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.MessageCodec;
import dev.weir.runtime.restore.DecisionCheck;
import dev.weir.runtime.restore.DefinitionCheck;
import dev.weir.runtime.restore.DroppedNames;
import dev.weir.runtime.restore.JobVersion;
import dev.weir.runtime.restore.RestorePlan;
import dev.weir.runtime.restore.RestorePlanner;
import dev.weir.runtime.restore.RestoreSpec;
import dev.weir.runtime.restore.RestoreSpec.SourceStart;
import dev.weir.state.snapshot.SnapshotCopier;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectInfo;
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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers what {@link RestorePlanner} needs from the store, the input and the output, and stores
 * its plan as the manifest that the job starts from. Blocks. Until all checks have passed, it
 * changes nothing.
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
  private List<String> changedSinks = List.of();
  private boolean areFunctionsUnchanged;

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
        savedRef == null || isTrial() ? command.trialManifest() : readRestorePoint(savedRef);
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
    JobCatalog.LoadedJob loadedJob = loadJob(command.job().id(), command.configuration());
    // Unchanged code may declare its sources in another order in this process.
    job =
        restorePoint != null
                && isSameDefinition()
                && loadedJob.plan().describeNodes().equals(restorePoint.shape().graph())
            ? loadedJob.withPlan(loadedJob.plan().orderSources(restorePoint.sources()))
            : loadedJob;
  }

  private CheckpointManifest readRestorePoint(CheckpointRef ref) throws IOException {
    if (command.savedManifest() != null) return command.savedManifest();
    CheckpointManifest manifest =
        CheckpointManifest.FORMAT.readDocument(savedObjects, ref.manifestObject());
    StartPoint origin = command.origin();
    return origin != null
            && origin.jobId().startsWith(SavepointOrigin.BACKUP_ID_PREFIX)
            && !origin.isInputReplaced()
        ? new BackupInputs(platform, catalog).translatePositions(command, origin.jobId(), manifest)
        : manifest;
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

  private JobCatalog.LoadedJob loadJob(String jobId, JobRecord.Configuration configuration)
      throws IOException {
    CheckpointManifest manifest = saved == null ? restorePoint : saved;
    return catalog.loadJob(
        jobId,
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

  /** After {@link #prepareJob}, returns the sinks whose staged rows the version cannot publish. */
  List<String> listChangedSinks() {
    return changedSinks;
  }

  /** Input that was accepted stays so, although its positions grow as it is read. */
  private void checkInputSize(List<SourceSnapshot> sources) {
    long partitionCount = sources.stream().mapToLong(source -> source.partitions().size()).sum();
    if (restorePoint != null && partitionCount <= restorePoint.streamPositions().count()) return;
    if (restorePoint == null) ParameterLimit.PARTITIONS.checkSize("The input", partitionCount);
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
    CheckpointManifest migrated = migrateAndCheckDefinition();
    Optional<Map<String, String>> previousFlags = readPreviousFlags();
    checkOmittedFlags(previousFlags.orElse(Map.of()));
    SinkPreparer sinks =
        new SinkPreparer(
            command,
            job.plan().getGraph(),
            isOutputNew() || migrated == null ? null : migrated.shape(),
            command.origin() != null || restorePoint == null ? null : restorePoint.shape(),
            sink ->
                isSameDefinition()
                    || previousFlags
                        .filter(flags -> job.arguments().hasSameSinkFlags(sink, flags))
                        .isPresent(),
            this::callServer);
    changedSinks = sinks.listChangedSinks(collectDroppedNames());
    if (!isTrial()) sinks.checkPublished(changedSinks);
    RestorePlan plan = planRestore(migrated);
    for (Map.Entry<String, JobShape.OperatorShape> function : plan.shape().operators().entrySet())
      MessageCodec.checkPart("The function " + function.getKey(), function.getValue());
    StartPoint origin = command.origin();
    sinks.checkOutputs(objects);
    if (isTrial()) {
      var _ = sinks.bindStreams(/* isTrial= */ true);
      return Objects.requireNonNull(savedRef);
    }

    if (origin != null && origin.continuesOutput())
      OldOutputCheck.checkOutputs(catalog, savedObjects, Objects.requireNonNull(saved));

    Map<String, String> bindings =
        command.isSubmission()
            ? sinks.bindStreams(/* isTrial= */ false)
            : Objects.requireNonNull(restorePoint).shape().getOutput().bindings();
    Map<String, Integer> shardCounts =
        command.isSubmission()
            ? sinks.prepareStreams()
            : Objects.requireNonNull(restorePoint).shape().shardCounts();
    long checkpoint = savedRef == null ? 0 : savedRef.checkpoint();
    CheckpointManifest manifest =
        new CheckpointManifest(
            command.job().id(),
            checkpoint,
            savedRef == null ? null : savedRef.checkpointId(),
            plan.shape()
                .withShardCounts(shardCounts)
                .withOutput(plan.shape().getOutput().withBindings(bindings)),
            plan.sources(),
            plan.operators(),
            List.of(),
            startPositions.listReplacedSources());
    MessageCodec.checkPart("The job", manifest.shape());
    if (origin == null) return storeManifest(manifest, "manifest");
    // A plan has the handles of its origin, so it must not pass as one of the job's manifests.
    return origin.isShared() ? storeSharedState(manifest, origin) : storeManifest(manifest, "plan");
  }

  /** Returns {@link #saved} with a shape of the current format. */
  private @Nullable CheckpointManifest migrateAndCheckDefinition() throws IOException {
    if (restorePoint == null) return null;
    JobVersion version = job.getVersion();
    if (!command.isSubmission())
      DefinitionCheck.checkSameJob(restorePoint.shape(), version, workerName);
    ShapeMigration migration = new ShapeMigration(version, this::loadPreviousVersion);
    JobShape current = migration.migrateManifest(restorePoint, null, null).shape();
    CheckpointManifest migrated =
        saved == null
            ? null
            : migration.migrateManifest(saved, isTrial() ? null : savedObjects, current);
    JobShape savedShape = migrated == null ? null : migrated.shape();
    if (!command.allowsNewParameters())
      DefinitionCheck.checkSameParameters(current, savedShape, version);
    DefinitionCheck.checkOmittedParameters(current, savedShape, version, collectDroppedNames());
    // A version that is prepared again need not repeat its declaration.
    JobSpec.Target target = command.isSubmission() ? command.job().spec().target() : null;
    areFunctionsUnchanged =
        (target != null && target.areFunctionsUnchanged())
            || (command.origin() == null
                && DefinitionCheck.findChangedCode(current, version).isEmpty());
    return migrated;
  }

  /** The flags of a backup include the locations of sinks, which a new job does not keep. */
  private void checkOmittedFlags(Map<String, String> previousFlags) throws IOException {
    if (restorePoint == null || isSameDefinition()) return;
    DroppedNames dropped = collectDroppedNames();
    if (command.origin() == null)
      DefinitionCheck.checkOmittedFlags(previousFlags.keySet(), job.getVersion(), dropped);
    DefinitionCheck.checkOmittedInputOptions(
        restorePoint.shape(),
        previousFlags,
        readOriginFlags(restorePoint.shape()),
        job.getVersion(),
        dropped);
  }

  /** Before version 9, a manifest did not list the options of its inputs. */
  private List<Map<String, String>> readOriginFlags(JobShape shape) throws IOException {
    List<Map<String, String>> flags = new ArrayList<>();
    if (command.origin() == null
        || shape.jarObject() != null
        || readPreviousConfiguration() != null) return flags;
    for (String name : ContentObjects.listNames(savedObjects, JobRecord.DEFINITION_PREFIX)) {
      try {
        flags.add(JobRecord.readDefinition(savedObjects, name).flags());
      } catch (ObjectNotFoundException | CorruptObjectException failure) {
        // Its job may just have deleted it, and the savepoint's state does not need it.
        LOG.warn("Cannot read the definition {} of the job's origin", name, failure);
      }
    }
    return flags;
  }

  /** Returns the configuration of the job, or that of the backup which it restores. */
  private JobRecord.@Nullable Configuration readPreviousConfiguration() throws IOException {
    StartPoint origin = command.origin();
    if (origin == null) return command.job().configuration();
    // A savepoint has no definition.
    return origin.jobId().startsWith(SavepointOrigin.BACKUP_ID_PREFIX)
        ? BackupSet.forId(platform.objects(), origin.jobId())
            .readManifest(origin.getCheckpoint())
            .configuration()
        : null;
  }

  /** Returns the flags of the definition that this one replaces. */
  private Optional<Map<String, String>> readPreviousFlags() throws IOException {
    JobRecord.Configuration previous = readPreviousConfiguration();
    if (previous == null || isSameDefinition()) return Optional.empty();
    try {
      return Optional.of(
          JobRecord.readDefinition(savedObjects, previous.definitionObject()).flags());
    } catch (ObjectNotFoundException | CorruptObjectException failure) {
      // A new submission is the only repair, and the manifest still has the parameters.
      LOG.warn("Cannot read the previous flags of job {}", command.job().name(), failure);
      return Optional.empty();
    }
  }

  private RestorePlan planRestore(@Nullable CheckpointManifest migrated) throws IOException {
    RestoreSpec spec = createSpec();
    RestorePlanner.checkRestore(migrated, spec);
    ClockMigration clocks = new ClockMigration(job.plan(), platform.scheduler());
    ClockJumpDecisions decisions = new ClockJumpDecisions(spec.clockJumpDecisions());
    CheckpointManifest checkpoint =
        migrated == null
            ? null
            : callServer(() -> clocks.migrateManifest(migrated, decisions, !isInputReplaced()));
    Map<String, SourceStart> starts = new HashMap<>();
    for (SourceNode<?> node : job.plan().listSources()) {
      SourceSnapshot savedSource =
          RestorePlanner.findContinuedSource(checkpoint, spec, node).orElse(null);
      starts.put(node.name(), callServer(() -> discoverPositions(node, savedSource)));
    }
    RestorePlan plan = RestorePlanner.planRestore(checkpoint, spec.withStarts(starts));
    checkInputSize(plan.sources());
    if (spec.isFinished() && checkpoint != null) checkNoCheckpointNeeded(checkpoint, plan);
    findEarlierDecisions()
        .ifPresent(
            earlier ->
                DecisionCheck.checkNewRejections(
                    earlier, spec.clockJumpDecisions(), plan.sources(), clocks::hasUsedDecision));
    checkRetainedDecisions(plan.sources());
    checkOriginDecisions(plan.sources());
    return plan;
  }

  /** A finished job takes no further checkpoint, so such a change would never take effect. */
  private void checkNoCheckpointNeeded(CheckpointManifest checkpoint, RestorePlan plan) {
    boolean isNeeded =
        new DroppedNames(command.droppedNames()).namesStateOf(checkpoint)
            || plan.operators().stream().anyMatch(operator -> !operator.getPendingKeys().isEmpty())
            || plan.sources().stream()
                .filter(source -> !source.isTable())
                .flatMap(source -> source.listPositions().stream())
                .anyMatch(position -> !position.isFinished());
    if (isNeeded)
      throw new ConfigurationException(
          "The job has finished, so it cannot write saved rows to another stream or sink, drop saved state or read more input. Start a new job with new outputs from its savepoint, or from an import of its export.");
  }

  private DroppedNames collectDroppedNames() {
    DroppedNames dropped = new DroppedNames(command.droppedNames());
    return saved != null && restorePoint != null && isSameDefinition() && !isCheckpointOfVersion()
        ? dropped.withAdmitted(saved, restorePoint)
        : dropped;
  }

  /** Returns whether the job's current version has taken the last checkpoint. */
  private boolean isCheckpointOfVersion() {
    return command
        .job()
        .checkpoints()
        .findLastCheckpoint()
        .filter(last -> last.equals(savedRef))
        .isPresent();
  }

  /** Returns whether the job has taken no checkpoint since it started from existing state. */
  private boolean isOutputNew() {
    return command.origin() != null
        || (command.job().origin() != null
            && command.job().checkpoints().findLastCheckpoint().isEmpty());
  }

  private RestoreSpec createSpec() {
    return new RestoreSpec(
        job.getVersion(),
        command.configuration().settings().clockJumpDecisions(),
        collectDroppedNames(),
        areFunctionsUnchanged,
        isOutputNew(),
        command.configuration().settings().parallelism(),
        isInputReplaced(),
        command.job().goal().state() == JobState.FINISHED,
        Map.of());
  }

  private boolean isInputReplaced() {
    return command.origin() != null && command.origin().isInputReplaced();
  }

  private boolean isTrial() {
    return command.trialManifest() != null;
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

  /**
   * The result is empty if that code cannot be loaded, so that a new version can continue the job.
   */
  private Optional<JobVersion> loadPreviousVersion() throws IOException {
    JobRecord.Configuration previous = readPreviousConfiguration();
    if (previous == null) return Optional.empty();
    String jobId = command.origin() == null ? command.job().id() : command.origin().jobId();
    try {
      return Optional.of((isSameDefinition() ? job : loadJob(jobId, previous)).getVersion());
    } catch (RuntimeException | ObjectNotFoundException | CorruptObjectException failure) {
      LOG.warn("Cannot load the previous version of job {}", command.job().name(), failure);
      return Optional.empty();
    }
  }

  /** A running job keeps the partitions of a bounded source, as it does in a recovery. */
  private SourceStart discoverPositions(SourceNode<?> node, @Nullable SourceSnapshot savedSource)
      throws IOException {
    if (!command.isSubmission() && node.source().isBounded())
      return startPositions.continuePrevious(node, savedSource);
    if (node.isTable())
      return new SourceStart(
          StartPositions.listPartitions(
              node, savedSource == null ? List.of() : savedSource.listPositions()),
          true);
    boolean isFirst = node.name().equals(job.plan().listSources().getFirst().name());
    return startPositions.discoverPartitions(node, savedSource, isFirst);
  }

  private Optional<String> findPreviousLocation(String sourceName) throws IOException {
    if (command.job().configuration() == null) return Optional.empty();
    return loadPreviousVersion().stream()
        .flatMap(previous -> previous.plan().listSources().stream())
        .filter(previous -> previous.name().equals(sourceName))
        .map(previous -> previous.source().describeLocation())
        .findFirst();
  }

  /** Returns the decisions with which the input has been read, if it has been. */
  private Optional<Map<String, Boolean>> findEarlierDecisions() {
    if (command.origin() != null && !isInputReplaced())
      return Optional.of(
          Objects.requireNonNullElse(
              Objects.requireNonNull(saved).shape().clockJumpDecisions(), Map.of()));
    return Optional.ofNullable(command.job().configuration())
        .map(previous -> previous.settings().clockJumpDecisions());
  }

  /** A restore takes the backup's decisions by itself, so there an omission is the operator's. */
  private void checkOriginDecisions(List<SourceSnapshot> sources) {
    StartPoint origin = command.origin();
    if (origin == null
        || isInputReplaced()
        || origin.jobId().startsWith(SavepointOrigin.BACKUP_ID_PREFIX)) return;
    for (int index = 0; index < sources.size(); index++)
      DecisionCheck.checkOmittedRejections(
          findEarlierDecisions().orElseThrow(),
          command.configuration().settings().clockJumpDecisions(),
          index,
          sources.get(index));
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

  /** Copies the roots of a savepoint whose job keeps its tables for this one. */
  private CheckpointRef storeSharedState(CheckpointManifest plan, StartPoint origin)
      throws IOException {
    List<ObjectInfo> originObjects = new ArrayList<>();
    SnapshotCopier copier =
        new SnapshotCopier(
            platform.objects(),
            JobRecord.getPrefix(origin.jobId()),
            JobRecord.getPrefix(command.job().id()),
            createName(origin.getCheckpoint(), "copy") + "-",
            originObjects::addAll);
    CheckpointManifest manifest =
        plan.withHandles(copier.shareSnapshots(plan.streamHandles().toList()));
    CheckpointRef ref = storeManifest(manifest, "manifest");
    new VerificationMarks(objects, platform.scheduler())
        .inheritMark(origin, originObjects, manifest, ref.manifestObject());
    return ref;
  }

  private CheckpointRef storeManifest(CheckpointManifest manifest, String kind) throws IOException {
    String name =
        objects.uploadObject(
            new UploadNames(createName(manifest.checkpoint(), kind)),
            CheckpointManifest.FORMAT.encodeDocument(manifest));
    return manifest.createRef(
        name,
        savedRef == null ? platform.scheduler().getEpochMillis() : savedRef.triggerEpochMillis());
  }
}
