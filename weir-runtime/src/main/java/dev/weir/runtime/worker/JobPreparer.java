package dev.weir.runtime.worker;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Node;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.Sink;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.control.ClockJumpDecisions;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.publish.OutputCheck;
import dev.weir.state.StateHandle;
import dev.weir.state.snapshot.SnapshotCopier;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.snapshot.StateDescriptor;
import dev.weir.state.storage.ObjectNames;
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
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a job's code, state, input and output belong together, and then stores the manifest
 * that the job starts from. Blocks. Until all checks have passed, it changes nothing.
 */
final class JobPreparer {
  private final Platform platform;
  private final JobCatalog catalog;
  private final Command.Prepare command;
  private final ObjectStore objects;
  private final ObjectStore savedObjects;
  private final @Nullable CheckpointRef savedRef;
  private final @Nullable CheckpointManifest saved;
  private final JobCatalog.LoadedJob job;

  JobPreparer(Platform platform, JobCatalog catalog, Command.Prepare command) throws IOException {
    this.platform = platform;
    this.catalog = catalog;
    this.command = command;
    objects = platform.objects().withPrefix(JobRecord.getPrefix(command.job().id()));
    Command.Origin origin = command.origin();
    savedObjects =
        origin == null
            ? objects
            : platform.objects().withPrefix(JobRecord.getPrefix(origin.jobId()));
    savedRef = origin == null ? command.job().checkpoints().saved() : origin.savepoint();
    saved =
        savedRef == null || isTrial()
            ? command.trialManifest()
            : CheckpointManifest.FORMAT.readDocument(savedObjects, savedRef.manifestObject());
    job =
        catalog.loadJob(
            command.job().id(),
            command.configuration().definitionObject(),
            saved == null ? null : saved.shape().parameters().keySet());
  }

  CheckpointRef prepareJob() throws IOException {
    CheckpointLog log = command.job().checkpoints();
    Command.Origin origin = command.origin();
    SortedMap<String, StateDeclarations> functions = new TreeMap<>();
    for (Node node : job.plan().getGraph().nodes()) {
      if (node instanceof KeyedNode<?, ?, ?> keyed)
        functions.put(
            node.name(),
            StateDeclarations.collectDeclarations(keyed, saved == null ? null : saved.shape()));
    }
    if (saved != null) checkCompatibility(saved, functions);
    List<SourceSnapshot> sources = new ArrayList<>();
    for (SourceNode<?> node : job.plan().listSources())
      sources.add(callServer(() -> discoverPartitions(node)));
    checkNewRejections(sources);
    EventTimeUpgrade upgrade = new EventTimeUpgrade(job.plan(), sources);
    List<OperatorSnapshot> operators = new ArrayList<>();
    Map<String, JobShape.OperatorShape> shapes = new TreeMap<>();
    for (Map.Entry<String, StateDeclarations> function : functions.entrySet()) {
      String name = function.getKey();
      OperatorSnapshot operator = upgrade.continueFunction(name, findOperator(name));
      Map<String, JobShape.Expiry> expiries = readSavedExpiries(operator);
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
      shapes.put(name, TableUpgrade.continueFunction(saved, name, shape));
    }
    Sink sink = job.plan().getGraph().sink();

    Optional<CommitRecord> lastCommit = callServer(sink::readLastCommit);
    // In a trial, the job's own output advances while it is being checked.
    if (!isTrial()
        || lastCommit.filter(commit -> commit.jobId().equals(command.job().id())).isEmpty())
      OutputCheck.checkLastCommit(sink, lastCommit, command.job().id(), log);
    if (isTrial()) return Objects.requireNonNull(savedRef);

    if (origin != null && origin.continuesOutput()) {
      new OldOutputCheck(catalog, savedObjects, Objects.requireNonNull(saved)).checkOutput();
    }

    Map<String, Integer> shardCounts = callServer(() -> prepareStreams(sink));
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
                shapes,
                sink.getClass().getName(),
                describeStreams(),
                shardCounts),
            upgrade.listSources(),
            operators,
            List.of());
    String name =
        objects.uploadObject(
            new UploadNames(createName(checkpoint, "manifest")),
            CheckpointManifest.FORMAT.encodeDocument(manifest));
    return manifest.createRef(
        name,
        savedRef == null ? platform.scheduler().getEpochMillis() : savedRef.triggerEpochMillis());
  }

  private boolean isTrial() {
    return command.trialManifest() != null;
  }

  /** Returns the shard counts. Those of removed streams are kept, in case a stream returns. */
  private Map<String, Integer> prepareStreams(Sink sink) throws IOException {
    List<OutputSchema<?>> streams = job.plan().getGraph().getOutputSchemas();
    Map<String, Integer> shardCounts =
        new TreeMap<>(
            sink.prepareStreams(streams, command.configuration().settings().parallelism()));
    if (saved == null || command.origin() != null || !sink.isOrderedPerShard()) return shardCounts;
    Map<String, Integer> keptCounts = new TreeMap<>(saved.shape().shardCounts());
    streams.stream()
        .filter(stream -> stream.keyColumns().isEmpty())
        .forEach(stream -> keptCounts.remove(stream.name()));
    keptCounts.forEach((stream, count) -> shardCounts.merge(stream, count, Math::min));
    return shardCounts;
  }

  /**
   * Repeats a call to the input or output through an outage, if an operator resumes a job. The
   * address in a first submission may be wrong, and a running job repeats its own preparation.
   */
  private <T> T callServer(Retrier.IoCall<T> call) throws IOException {
    return command.isSubmission() && command.job().configuration() != null
        ? RetryingObjectStore.callThroughOutage(platform.scheduler(), call)
        : call.call();
  }

  private void checkCompatibility(
      CheckpointManifest saved, Map<String, StateDeclarations> functions) {
    JobShape shape = saved.shape();
    if (!command.allowsNewParameters()) checkParameters(shape);
    shape
        .operators()
        .forEach(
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

    if (!isTrial()
        && !command.job().checkpoints().unpublished().isEmpty()
        && (!shape.sinkType().equals(job.plan().getGraph().sink().getClass().getName())
            || !describeStreams().equals(shape.streamColumns()))) {
      throw new ConfigurationException(
          "The job has unpublished output, so its kind of sink, its output streams and their columns cannot change. Resume the previous version and stop it first.");
    }
  }

  /** Returns the name and type of each column, by output stream. */
  private Map<String, List<String>> describeStreams() {
    Map<String, List<String>> columnsByStream = new TreeMap<>();
    for (OutputSchema<?> stream : job.plan().getGraph().getOutputSchemas()) {
      columnsByStream.put(
          stream.name(),
          stream.format().columns().stream()
              .map(column -> column.name() + " " + describeType(column))
              .toList());
    }
    return columnsByStream;
  }

  /** Every sink stages a string and an instant alike. */
  private static String describeType(Column<?> column) {
    return column instanceof Column.OfString<?> text
            && text.type() != Column.TextType.STRING
            && !text.isInstant()
        ? text.type().name()
        : column.getClass().getSimpleName();
  }

  private void checkParameters(JobShape shape) {
    if (!shape.jobType().equals(job.jobType())) {
      throw new ConfigurationException(
          "The saved state belongs to the job %s, not %s"
              .formatted(shape.jobType(), job.jobType()));
    }
    SortedSet<String> names = new TreeSet<>(shape.parameters().keySet());
    names.addAll(job.parameters().keySet());
    for (String name : names) {
      String savedValue = shape.parameters().getOrDefault(name, "(none)");
      String value = job.parameters().getOrDefault(name, "(none)");
      if (!savedValue.equals(value)) {
        throw new ConfigurationException(
            "The parameter --%s=%s differs from the saved value %s. Parameters change only through a savepoint: weir stop, then weir resume."
                .formatted(name, value, savedValue));
      }
    }
  }

  /** Returns the saved partitions and the new ones, whose watermark starts at the job watermark. */
  private SourceSnapshot discoverPartitions(SourceNode<?> node) throws IOException {
    Optional<SourceSnapshot> savedSource =
        Optional.ofNullable(saved).stream()
            .flatMap(manifest -> manifest.sources().stream())
            .filter(source -> source.name().equals(node.name()))
            .findFirst();
    // A table's saved rows belong to its saved positions.
    boolean isInputReplaced =
        !node.isTable() && command.origin() != null && command.origin().isInputReplaced();
    List<PartitionState> partitions =
        new ArrayList<>(
            savedSource
                .filter(_ -> !isInputReplaced)
                .map(SourceSnapshot::partitions)
                .orElse(List.of()));
    List<PartitionPosition> positions =
        node.source()
            .discoverPartitions(partitions.stream().map(PartitionState::position).toList());
    long watermark =
        node.isTable()
            ? Long.MIN_VALUE
            : savedSource
                .map(SourceSnapshot::computeWatermark)
                .orElseGet(this::findHighestWatermark);
    long expiryLimit = savedSource.map(SourceSnapshot::computeExpiryLimit).orElse(Long.MIN_VALUE);
    if (positions.isEmpty())
      throw new ConfigurationException(
          "The input " + node.source().describeLocation() + " has no partitions");
    if (positions.size() > partitions.size() && watermark == Long.MAX_VALUE) {
      throw new ConfigurationException(
          "The job has read its input to the end, so it cannot be extended with "
              + node.source().describeLocation());
    }
    for (int partition = partitions.size(); partition < positions.size(); partition++) {
      if (positions.get(partition).partition() != partition) {
        throw new ConfigurationException(
            "The source %s returned partition %d at index %d"
                .formatted(node.name(), positions.get(partition).partition(), partition));
      }
      partitions.add(
          new PartitionState(positions.get(partition), EventTime.NO_CLOCK, watermark, null, null)
              .raiseExpiryLimit(expiryLimit));
    }
    return new SourceSnapshot(node.name(), partitions, node.isTable());
  }

  /** Returns the highest saved watermark of a function that a stream feeds. */
  private long findHighestWatermark() {
    CheckpointManifest manifest = saved;
    if (manifest == null) return Long.MIN_VALUE;
    return manifest.operators().stream()
        .filter(operator -> !TableUpgrade.isTableFunction(manifest, operator.name()))
        .mapToLong(OperatorSnapshot::watermark)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  private @Nullable OperatorSnapshot findOperator(String name) {
    return Optional.ofNullable(saved).stream()
        .flatMap(manifest -> manifest.operators().stream())
        .filter(operator -> operator.name().equals(name))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the expiry of each saved time map. Before manifest version 3, only snapshots had it.
   */
  private Map<String, JobShape.Expiry> readSavedExpiries(OperatorSnapshot operator)
      throws IOException {
    Map<String, JobShape.Expiry> expiries = new HashMap<>();
    JobShape.OperatorShape shape =
        saved == null ? null : saved.shape().operators().get(operator.name());
    if (shape == null || shape.states().values().stream().noneMatch(JobShape.StateShape::isTimeMap))
      return expiries;
    shape
        .states()
        .forEach(
            (name, state) -> {
              if (state.expiry() != null) expiries.put(name, state.expiry());
            });
    if (!expiries.isEmpty()) return expiries;
    for (StateHandle handle : operator.handles()) {
      if (handle.rootObject() == null) continue;
      for (StateDescriptor state : SnapshotRoot.loadRoot(savedObjects, handle).states()) {
        expiries.merge(
            state.name(),
            new JobShape.Expiry(state.retentionMillis(), state.expiredTime()),
            (first, second) ->
                second.initialExpiredTime() > first.initialExpiredTime() ? second : first);
      }
    }
    return expiries;
  }

  /**
   * Refuses to add a rejection of a record that was already read, since it would have no effect.
   */
  private void checkNewRejections(List<SourceSnapshot> sources) {
    JobRecord.Configuration previous = command.job().configuration();
    if (previous == null) return;
    Map<String, Boolean> added =
        new TreeMap<>(command.configuration().settings().clockJumpDecisions());
    added.entrySet().removeAll(previous.settings().clockJumpDecisions().entrySet());
    added.values().removeIf(isAccepted -> isAccepted);
    ClockJumpDecisions rejections = new ClockJumpDecisions(added);
    for (int index = 0; index < sources.size(); index++) {
      for (PartitionPosition position : sources.get(index).listPositions()) {
        String partition =
            PartitionState.formatName(index, sources.get(index).name(), position.partition());
        Long offset = rejections.getRecordDecisions(partition).lowerKey(position.offset());
        if (offset != null) {
          throw new ConfigurationException(
              "Invalid --on-clock-jump %s:%d=reject: the job has read this partition up to offset=%d, and its rows stand. To reject the record, start a new job with this decision, or one from an earlier savepoint."
                  .formatted(partition, offset, position.offset()));
        }
      }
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
  private List<OperatorSnapshot> copyState(List<OperatorSnapshot> operators, Command.Origin origin)
      throws IOException {
    SnapshotCopier copier =
        new SnapshotCopier(
            platform.objects(),
            JobRecord.getPrefix(origin.jobId()),
            JobRecord.getPrefix(command.job().id()),
            createName(origin.savepoint().checkpoint(), "copy") + "-");
    List<StateHandle> handles =
        operators.stream().flatMap(operator -> operator.handles().stream()).toList();
    Map<StateHandle, StateHandle> copies =
        origin.isShared() ? copier.shareSnapshots(handles) : copier.copySnapshots(handles);
    return operators.stream()
        .map(
            operator ->
                new OperatorSnapshot(
                    operator.name(),
                    operator.watermark(),
                    operator.handles().stream().map(copies::get).toList()))
        .toList();
  }
}
