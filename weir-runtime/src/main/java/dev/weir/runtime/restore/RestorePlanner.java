package dev.weir.runtime.restore;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.JobGraph;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.NamedSink;
import dev.weir.api.graph.Node;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.internal.UpsertShuffle;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.checkpoint.OutputShape;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.task.ExecutionPlan;
import dev.weir.state.HashRange;
import dev.weir.state.snapshot.StateDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives a job's start state from a checkpoint and a spec. The result depends on nothing else, and
 * a refusal is a {@link ConfigurationException}. The checkpoint is null if the job has read
 * nothing, and otherwise of the current format.
 *
 * <p>Invariant: saved state and progress are left out only if the spec drops them by name. A table
 * can be read again, and no state depends on a source that has read nothing.
 */
public final class RestorePlanner {
  private final @Nullable CheckpointManifest saved;
  private final RestoreSpec spec;
  private final ExecutionPlan plan;
  private final Map<String, JobShape.OperatorShape> savedShapes;
  private final SortedMap<String, StateDeclarations> functions = new TreeMap<>();
  private final Map<String, JobShape.StreamKey> streamKeys;
  private final SinkUpgrade sinks;
  private final UpsertUpgrade upserts;
  private final OutputShape output;

  private RestorePlanner(@Nullable CheckpointManifest saved, RestoreSpec spec) {
    this.saved = saved;
    this.spec = spec;
    plan = spec.version().plan();
    savedShapes = saved == null ? Map.of() : saved.shape().operators();
    for (Node node : plan.getGraph().nodes()) {
      if (node instanceof KeyedNode<?, ?, ?> keyed)
        functions.put(
            node.name(),
            StateDeclarations.collectDeclarations(keyed, savedShapes.get(node.name())));
    }
    for (String name : spec.droppedNames().names()) {
      String[] parts = name.split("/", 2);
      StateDeclarations function = functions.get(parts[0]);
      boolean isState = parts.length == 2;
      if (isState
          ? function != null && function.declaresState(parts[1])
          : (function != null || hasSource(name)) && !listRemovedNames().contains(name))
        throw new ConfigurationException(
            "Invalid --drop-saved=%s: the new version still has it. To start it anew, give it another name."
                .formatted(name));
      if (isState && function != null) function.dropState(parts[1]);
    }
    if (saved != null) {
      ChangeStreamUpgrade.checkVersion(saved, spec, functions);
      checkFunctions(saved);
      checkSources(saved);
      checkDiscardedNames(saved);
    }
    checkNewParameters();
    sinks =
        new SinkUpgrade(
            saved == null || spec.isOutputNew() ? null : saved.shape(), plan.getGraph());
    checkDroppedSinks();
    streamKeys = continueStreams();
    if (saved != null) checkCode(saved);
    upserts = new UpsertUpgrade(saved, spec, sinks, functions);
    output = sinks.describeOutput(upserts, spec.parallelism());
  }

  /** Runs the checks of {@link #planRestore} that need no start positions. */
  public static void checkRestore(@Nullable CheckpointManifest checkpoint, RestoreSpec spec) {
    var _ = new RestorePlanner(checkpoint, spec);
  }

  public static RestorePlan planRestore(@Nullable CheckpointManifest checkpoint, RestoreSpec spec) {
    return new RestorePlanner(checkpoint, spec).buildPlan();
  }

  /** Returns the source of {@code checkpoint} whose positions {@code node} must continue. */
  public static Optional<SourceSnapshot> findContinuedSource(
      @Nullable CheckpointManifest checkpoint, RestoreSpec spec, SourceNode<?> node) {
    // A table's saved rows belong to its saved positions.
    return new SavedClocks(spec.version().plan(), checkpoint, spec.isInputReplaced())
        .findSource(node)
        .filter(_ -> node.isTable() || !spec.isInputReplaced());
  }

  private boolean hasSource(String name) {
    return plan.listSources().stream().anyMatch(node -> node.name().equals(name));
  }

  /** Returns the saved sources and functions that the version lacks. The two may share a name. */
  private List<String> listRemovedNames() {
    if (saved == null) return List.of();
    return Stream.concat(
            saved.sources().stream()
                .filter(source -> !source.isTable() || functions.containsKey(source.name()))
                .map(SourceSnapshot::name)
                .filter(name -> !hasSource(name)),
            savedShapes.keySet().stream().filter(name -> !functions.containsKey(name)))
        .toList();
  }

  /** A job that has taken no checkpoint has copied only the state that its versions have kept. */
  private void checkDiscardedNames(CheckpointManifest saved) {
    if (!spec.isOutputNew()) return;
    for (String name : saved.shape().discardedNames()) {
      boolean wasSource = saved.sources().stream().anyMatch(source -> source.name().equals(name));
      if ((functions.containsKey(name) && !savedShapes.containsKey(name))
          || (hasSource(name) && !wasSource))
        throw new ConfigurationException(
            "An earlier version has dropped %s from this job's copy of its savepoint or import, so it would start empty. The job has published nothing: delete it, and submit this version from that savepoint or import."
                .formatted(name));
    }
  }

  /** Code cannot be compared, so it must be the same wherever the state depends on its results. */
  private void checkCode(CheckpointManifest saved) {
    if (spec.areFunctionsUnchanged()) return;
    for (OperatorSnapshot operator : saved.operators()) {
      StateDeclarations function = functions.get(operator.name());
      if (function == null || operator.handles().isEmpty()) continue;
      boolean isChangeFunction = ChangeStreamUpgrade.isChangeFunction(function);
      if (!isChangeFunction && !function.expiresGroups()) {
        checkSettingsKnown(operator.name(), function);
        continue;
      }
      Optional<String> change = DefinitionCheck.findChangedCode(saved.shape(), spec.version());
      if (change.isEmpty()) continue;
      throw new ConfigurationException(
          (isChangeFunction
                  ? "%s The function %s belongs to a change stream, whose saved rows are not recomputed. If all of its filters, mappers, joiners and selectors give the same results as before, add --functions-unchanged. Otherwise start a new job with a new output."
                  : "%s The function %s belongs to groupUntil, whose expired keys would restart from zero with another start selector. If that selector gives the same results as before, add --functions-unchanged. Otherwise rename the operator and its stream.")
              .formatted(change.get(), operator.name()));
    }
  }

  /** A savepoint or an export of an earlier release has neither the settings nor the jar. */
  private void checkSettingsKnown(String name, StateDeclarations function) {
    JobShape.OperatorShape shape = savedShapes.get(name);
    if (shape != null && shape.settings() == null && !function.getSettings().isEmpty())
      throw new ConfigurationException(
          "An earlier release has saved the state of the function %s without its settings. If they were %s, add --functions-unchanged."
              .formatted(name, function.getSettings()));
  }

  private void checkFunctions(CheckpointManifest saved) {
    savedShapes.forEach(
        (name, shape) -> {
          StateDeclarations declarations = functions.get(name);
          if (declarations != null) declarations.checkCompatibility(shape);
          else if (!TableUpgrade.isTableFunction(saved, name) && !UpsertShuffle.isShuffleName(name))
            checkDropped("function", name, "state");
        });
  }

  private void checkSources(CheckpointManifest saved) {
    TableUpgrade.checkSources(saved, plan.listSources());
    String firstName = saved.sources().getFirst().name();
    if (!plan.listSources().getFirst().name().equals(firstName)) {
      throw new ConfigurationException(
          "The source %s must remain the first, because commit records and --on-clock-jump name its partitions by number alone. Call readSource for it before any other."
              .formatted(firstName));
    }
    for (SourceSnapshot source : saved.sources()) {
      if (!source.isTable() && !source.hasReadNothing() && !hasSource(source.name()))
        checkDropped("source", source.name(), "positions");
    }
  }

  private void checkDropped(String kind, String name, String content) {
    if (!spec.droppedNames().hasName(name))
      throw new ConfigurationException(
          "The job no longer has the %1$s %2$s, whose saved %3$s would be lost. To accept that, add --drop-saved %2$s."
              .formatted(kind, name, content));
  }

  private void checkDroppedSinks() {
    for (NamedSink sink : sinks.getSinks()) {
      if (spec.droppedNames().hasSink(sink.name()))
        throw new ConfigurationException(
            "Invalid --drop-saved=%s%s: the new version still has that sink, for the streams %s. Remove each of its flags with --unset, such as --unset output.STREAM."
                .formatted(DroppedNames.SINK_PREFIX, sink.name(), sink.listStreamNames()));
    }
  }

  private void checkNewParameters() {
    Map<String, String> savedValues = saved == null ? Map.of() : saved.shape().parameters();
    spec.version()
        .arguments()
        .getRefusalsOfNewValues()
        .forEach(
            (name, message) -> {
              if (!Objects.equals(spec.version().parameters().get(name), savedValues.get(name)))
                throw new ConfigurationException(message);
            });
    List<String> refusals = spec.version().arguments().listRefusals();
    if (!refusals.isEmpty()) throw new ConfigurationException(refusals.getFirst());
  }

  /** Checks the output streams against the saved ones, and returns the keys to save. */
  private Map<String, JobShape.StreamKey> continueStreams() {
    JobGraph graph = plan.getGraph();
    if (saved == null || spec.isOutputNew()) return StreamUpgrade.describeKeys(graph);
    return StreamUpgrade.continueKeys(saved.shape(), graph, sinks);
  }

  private RestorePlan buildPlan() {
    SavedClocks clocks = new SavedClocks(plan, saved, spec.isInputReplaced());
    List<SourceSnapshot> sources =
        plan.listSources().stream().map(node -> continueSource(node, clocks)).toList();
    EventTimeUpgrade upgrade = new EventTimeUpgrade(plan, clocks, sources);
    List<OperatorSnapshot> operators = new ArrayList<>();
    Map<String, JobShape.OperatorShape> shapes = new TreeMap<>();
    functions.forEach(
        (name, declarations) -> {
          OperatorSnapshot operator =
              upgrade.continueFunction(name, ChangeStreamUpgrade.isChangeFunction(declarations));
          operators.add(
              upserts.needsScan(name)
                  ? operator.withPendingKeys(List.of(HashRange.ALL))
                  : operator);
          JobShape.OperatorShape shape =
              declarations.describeShape(
                  (state, retentionMillis) ->
                      upgrade.continueTimeMap(
                          operator,
                          state,
                          getSavedExpiry(name, state, retentionMillis),
                          retentionMillis));
          shapes.put(name, TableUpgrade.continueFunction(saved, name, shape));
        });
    JobVersion version = spec.version();
    JobShape shape =
        new JobShape(
            version.jobType(),
            version.parameters(),
            version.parameterTexts(),
            plan.describeNodes(),
            shapes,
            sinks.getSinks().getFirst().sink().getClass().getName(),
            StreamUpgrade.describeColumns(plan.getGraph()),
            streamKeys,
            Map.of(),
            new TreeMap<>(spec.clockJumpDecisions()),
            output,
            version.jarObject(),
            listDiscardedNames(),
            computeOffsetBase());
    return new RestorePlan(shape, upgrade.listSources(), operators);
  }

  private @Nullable Long computeOffsetBase() {
    if (saved == null) return null;
    if (spec.isInputReplaced()) return saved.computeNextOffsetBase();
    return saved.shape().offsetBase();
  }

  private List<String> listDiscardedNames() {
    if (saved == null || !spec.isOutputNew()) return List.of();
    return Stream.concat(
            saved.shape().discardedNames().stream(),
            listRemovedNames().stream().filter(spec.droppedNames()::hasName))
        .distinct()
        .toList();
  }

  /** A new time map has expired nothing. */
  private JobShape.Expiry getSavedExpiry(
      String functionName, String stateName, long retentionMillis) {
    return Optional.ofNullable(savedShapes.get(functionName))
        .map(shape -> shape.states().get(stateName))
        .map(JobShape.StateShape::expiry)
        .orElse(new JobShape.Expiry(retentionMillis, StateDescriptor.NOT_EXPIRED));
  }

  /** Returns the saved partitions and the new ones, whose watermark starts at the job watermark. */
  private SourceSnapshot continueSource(SourceNode<?> node, SavedClocks clocks) {
    Optional<SourceSnapshot> savedSource = findContinuedSource(saved, spec, node);
    RestoreSpec.SourceStart start = Objects.requireNonNull(spec.startsBySource().get(node.name()));
    List<PartitionState> partitions = new ArrayList<>();
    if (start.continuesSaved())
      savedSource.ifPresent(source -> partitions.addAll(source.partitions()));
    // A change stream that a bounded job has read to its end may have grown since.
    if (node.hasChanges() && !node.source().isBounded())
      partitions.replaceAll(PartitionState::clearFinished);
    List<PartitionPosition> positions = start.positions();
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
          || (savedSource.isEmpty() && !node.isTable() && spec.isFinished())) {
        throw new ConfigurationException(
            "The job has read its input to the end, so it cannot be extended with "
                + node.source().describeLocation());
      }
      partitions.add(added);
    }
    return new SourceSnapshot(node.name(), partitions, node.isTable());
  }
}
