package dev.weir.runtime.worker;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.JobGraph;
import dev.weir.api.graph.NamedSink;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.Sink;
import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.OutputShape;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.publish.OutputCheck;
import dev.weir.runtime.restore.DroppedNames;
import dev.weir.runtime.restore.SinkUpgrade;
import dev.weir.runtime.restore.StreamUpgrade;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks and prepares the sinks of a job's version. Blocks.
 *
 * <p>Invariant: in a job that may leave a sink behind, an unchanged sink is not asked, so its
 * outage delays no restart. Its publisher checks it before any write.
 */
final class SinkPreparer {
  /** Makes a call to a sink, and repeats it through an outage if the preparation should. */
  interface ServerCaller {
    <T> T callServer(Retrier.IoCall<T> call) throws IOException;
  }

  private final Command.Prepare command;
  private final ServerCaller caller;
  private final @Nullable JobShape saved;
  private final @Nullable JobShape current;
  private final Predicate<Sink> hasSameFlags;
  private final SinkUpgrade upgrade;

  /**
   * Both shapes are null if the output is new.
   *
   * @param saved that of the last checkpoint
   * @param current that of the version that is replaced
   * @param hasSameFlags whether that version has created a sink from the same flags
   */
  SinkPreparer(
      Command.Prepare command,
      JobGraph graph,
      @Nullable JobShape saved,
      @Nullable JobShape current,
      Predicate<Sink> hasSameFlags,
      ServerCaller caller) {
    this.command = command;
    this.caller = caller;
    this.saved = saved;
    this.current = current;
    this.hasSameFlags = hasSameFlags;
    upgrade = new SinkUpgrade(saved, graph);
  }

  /** Returns the sinks that must have published all of their rows before this version starts. */
  List<String> listChangedSinks(DroppedNames dropped) {
    return upgrade.listChangedSinks().stream().filter(name -> !dropped.hasSink(name)).toList();
  }

  /** Refuses the version if one of {@code changedSinks} has unpublished rows. */
  void checkPublished(List<String> changedSinks) {
    for (String name : changedSinks) {
      if (!command.job().checkpoints().getPosition(name).isBehind()) continue;
      boolean isRemoved = upgrade.getSinks().stream().noneMatch(sink -> sink.name().equals(name));
      throw new ConfigurationException(
          isRemoved
              ? "The job no longer has the sink %1$s, whose unpublished rows would be lost. To accept that, add --drop-saved %2$s%1$s."
                  .formatted(name, DroppedNames.SINK_PREFIX)
              : "The job has unpublished output, so its kind of sink, its output streams and their columns cannot change, nor a stream's key or its kind, appends or upserts. Resume the previous version and stop it first.");
    }
  }

  private boolean isUnchanged(NamedSink sink) {
    return hasSameOutput(sink) && hasSameFlags.test(sink.sink());
  }

  /** A location has no options, and those may select another catalog or layout. */
  private boolean hasSameOutput(NamedSink sink) {
    return current != null
        && current.getOutput().combinesCheckpoints()
        && upgrade.getSinks().size() > 1
        && current
            .getOutput()
            .findSink(sink.name())
            .filter(previous -> previous.location().equals(sink.sink().describeLocation()))
            .isPresent()
        && upgrade.hasSameStreams(current, sink);
  }

  /**
   * Checks that each output belongs to the job's state. {@code objects} is the store below the
   * job's prefix.
   */
  void checkOutputs(ObjectStore objects) throws IOException {
    CheckpointLog log = command.job().checkpoints();
    boolean isTrial = command.trialManifest() != null;
    List<Sink> emptySinks = new ArrayList<>();
    for (NamedSink sink : upgrade.getSinks()) {
      if (isUnchanged(sink)) continue;
      String ownerId = sink.getOwnerId(command.job().id());
      Optional<CommitRecord> lastCommit = caller.callServer(sink.sink()::readLastCommit);
      if (lastCommit.isEmpty()) {
        checkNotReplaced(sink);
        emptySinks.add(sink.sink());
      }
      // In a trial, the job's own output advances while it is being checked.
      if (!isTrial || lastCommit.filter(commit -> commit.jobId().equals(ownerId)).isEmpty())
        OutputCheck.checkLastCommit(sink.sink(), lastCommit, ownerId, log.getPosition(sink.name()));
      if (!isTrial) OutputCheck.checkOffsets(sink, lastCommit, objects, log);
    }
    if (emptySinks.size() > 1) checkDistinct(emptySinks);
  }

  /** Until an output has a commit record, nothing else shows that two locations share it. */
  private void checkDistinct(List<Sink> sinks) throws IOException {
    Map<String, Sink> sinksByIdentity = new HashMap<>();
    for (Sink sink : sinks) {
      Sink other = sinksByIdentity.put(caller.callServer(sink::readOutputIdentity), sink);
      if (other == null) continue;
      throw new ConfigurationException(
          "The locations %s and %s are one output. To share it, give their streams exactly the same location; otherwise choose another schema, prefix or namespace."
              .formatted(other.describeLocation(), sink.describeLocation()));
    }
  }

  /** An empty output at another address may be a new one, or a move that has lost the data. */
  private void checkNotReplaced(NamedSink sink) {
    if (saved == null
        || !saved.getOutput().combinesCheckpoints()
        || command.job().checkpoints().getPosition(sink.name()).published() == null) return;
    String location = sink.sink().describeLocation();
    String previous =
        saved
            .getOutput()
            .findSink(sink.name())
            .map(OutputShape.SinkShape::location)
            .orElse(location);
    if (!previous.equals(location))
      throw new ConfigurationException(
          "The sink %s cannot change from %s to %s, which has no commit record. A sink that changes its location must keep its data. Copy the output there, or start a new job with new outputs from a savepoint."
              .formatted(sink.name(), previous, location));
  }

  /** Returns the streams' bindings. Those of removed streams are kept, in case a stream returns. */
  Map<String, String> bindStreams(boolean isTrial) throws IOException {
    Map<String, String> savedBindings = new TreeMap<>();
    if (saved != null) {
      saved.shardCounts().keySet().forEach(stream -> savedBindings.put(stream, ""));
      savedBindings.putAll(saved.getOutput().bindings());
    }
    Map<String, String> bindings = new TreeMap<>(savedBindings);
    for (NamedSink sink : upgrade.getSinks()) {
      Map<String, String> sinkBindings = new TreeMap<>(savedBindings);
      sinkBindings.keySet().retainAll(sink.listStreamNames());
      sinkBindings.keySet().removeIf(stream -> upgrade.isMoved(sink, stream));
      bindings.keySet().removeAll(Set.copyOf(sink.listStreamNames()));
      bindings.putAll(
          caller.callServer(() -> sink.sink().bindStreams(sink.streams(), sinkBindings, isTrial)));
    }
    bindings.values().removeIf(String::isEmpty);
    return bindings;
  }

  /** Returns the shard counts. Those of removed streams are kept, in case a stream returns. */
  Map<String, Integer> prepareStreams() throws IOException {
    Map<String, Integer> shardCounts =
        new TreeMap<>(saved == null ? Map.of() : saved.shardCounts());
    shardCounts.keySet().removeIf(stream -> !upgrade.keepsShards(stream));
    for (NamedSink sink : upgrade.getSinks()) {
      Map<String, Integer> counts =
          isUnchanged(sink)
              ? Objects.requireNonNull(current).shardCounts()
              : caller.callServer(() -> prepareSink(sink));
      // One transaction may combine the sink's backlog with the next checkpoints.
      if (hasSameOutput(sink) && command.job().checkpoints().getPosition(sink.name()).isBehind())
        counts = Objects.requireNonNull(current).shardCounts();
      for (OutputSchema<?> stream : sink.streams()) {
        Integer count = counts.get(stream.name());
        if (count == null) continue;
        int keptCount =
            stream.keyColumns().isEmpty() ? count : shardCounts.getOrDefault(stream.name(), count);
        if (count < keptCount && command.job().checkpoints().findLastCheckpoint().isPresent()) {
          throw new ConfigurationException(
              "The stream %s has %d partitions in %s, but the job assigns its keys to %d. Add partitions until it has %d, and resume the job."
                  .formatted(
                      stream.name(), count, sink.sink().describeLocation(), keptCount, keptCount));
        }
        shardCounts.put(stream.name(), Math.min(count, keptCount));
      }
    }
    return shardCounts;
  }

  private Map<String, Integer> prepareSink(NamedSink sink) throws IOException {
    if (saved != null) {
      Map<String, List<String>> savedKeys = StreamUpgrade.listUpsertKeys(saved);
      savedKeys.keySet().retainAll(upgrade.listSavedStreams(sink));
      sink.sink().checkSavedStreams(sink.streams(), savedKeys);
    }
    return sink.sink()
        .prepareStreams(sink.streams(), command.configuration().settings().parallelism());
  }
}
