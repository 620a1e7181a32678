package dev.weir.runtime.restore;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.NamedSink;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.OutputShape;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which upsert streams of a version continue their saved rows, or refuses the version.
 *
 * <p>Invariant: a stream continues only with the sink, name, key and writing functions of the
 * checkpoint. Any other stream is new: its sink has never had it, because a scan visits no deleted
 * key, and a scan gives it the rows of all saved keys. A command waives that for a stream that it
 * drops by name.
 */
final class UpsertUpgrade {
  private final boolean hasPendingKeys;

  /** Null if the output is new. */
  private final @Nullable JobShape published;

  private final List<String> scannedStreams = new ArrayList<>();
  private final Set<String> scannedFunctions = new TreeSet<>();

  /** {@code saved} is null if the job has read nothing. */
  UpsertUpgrade(
      @Nullable CheckpointManifest saved,
      RestoreSpec spec,
      SinkUpgrade sinks,
      Map<String, StateDeclarations> functions) {
    hasPendingKeys = saved != null && saved.hasPendingKeys();
    published = saved == null || spec.isOutputNew() ? null : saved.shape();
    if (saved == null) return;
    UpsertWriters writers = new UpsertWriters(saved, spec, functions);
    for (NamedSink sink : sinks.getSinks()) {
      for (OutputSchema<?> stream : sink.streams()) {
        if (stream.isUpsert())
          admitStream(sink, stream, writers, spec.droppedNames().hasStream(stream.name()));
      }
    }
  }

  private void admitStream(
      NamedSink sink, OutputSchema<?> stream, UpsertWriters writers, boolean isDropped) {
    String name = stream.name();
    Optional<String> outdatedCause = findOutdatedCause(sink, stream, writers);
    if (outdatedCause.isEmpty() && listSavedUpserts(sink).contains(name) && !writers.hasAdded(name))
      return;
    if (!isDropped) {
      String location = sink.sink().describeLocation();
      if (outdatedCause.isPresent())
        throw new ConfigurationException(
            "The upsert stream %1$s %2$s, so %3$s would keep outdated rows. Give the stream a new name, or start a new job with new outputs from a savepoint. If you have removed those rows, or accept them, add --drop-saved %4$s%1$s."
                .formatted(name, outdatedCause.get(), location, DroppedNames.STREAM_PREFIX));
      Optional<String> incompleteCause = writers.findIncompleteCause(name);
      if (incompleteCause.isPresent())
        throw new ConfigurationException(
            "The upsert stream %1$s would lack its earlier rows in %3$s, because %2$s. To accept that, add --drop-saved %4$s%1$s."
                .formatted(name, incompleteCause.get(), location, DroppedNames.STREAM_PREFIX));
    }
    List<String> emitters = writers.listScannedFunctions(name);
    if (published == null || emitters.isEmpty()) return;
    scannedStreams.add(name);
    scannedFunctions.addAll(emitters);
  }

  /** Describes why the rows that {@code sink} has of {@code stream} would not be replaced. */
  private Optional<String> findOutdatedCause(
      NamedSink sink, OutputSchema<?> stream, UpsertWriters writers) {
    String name = stream.name();
    if (listSavedFormerUpserts(sink).contains(name))
      return Optional.of("cannot return to a sink that has missed its changes");
    if (published == null || !listSavedUpserts(sink).contains(name)) return Optional.empty();
    List<String> key = stream.keyColumns().stream().map(Column::name).toList();
    List<String> savedKey = StreamUpgrade.listUpsertKeys(published).get(name);
    return key.equals(savedKey)
        ? writers.findRemoved(name).map("no longer comes from the function %s"::formatted)
        : Optional.of("changes its key from %s to %s".formatted(savedKey, key));
  }

  private Optional<OutputShape.SinkShape> findSavedSink(NamedSink sink) {
    return Optional.ofNullable(published).flatMap(shape -> shape.getOutput().findSink(sink.name()));
  }

  private List<String> listSavedUpserts(NamedSink sink) {
    return findSavedSink(sink).stream()
        .flatMap(previous -> previous.streams().stream())
        .filter(stream -> published != null && published.isUpsert(stream))
        .toList();
  }

  private List<String> listSavedFormerUpserts(NamedSink sink) {
    return findSavedSink(sink).map(OutputShape.SinkShape::formerUpserts).orElse(List.of());
  }

  /** Returns the upsert streams that {@code sink} has had, and does not have in this version. */
  List<String> listFormerUpserts(NamedSink sink) {
    Set<String> streams = new TreeSet<>(listSavedFormerUpserts(sink));
    streams.addAll(listSavedUpserts(sink));
    sink.streams().stream()
        .filter(OutputSchema::isUpsert)
        .map(OutputSchema::name)
        .forEach(streams::remove);
    return List.copyOf(streams);
  }

  /** Returns whether {@code function} must visit all saved keys. In a new output, each does. */
  boolean needsScan(String function) {
    return scannedFunctions.contains(function);
  }

  /** Returns {@link OutputShape#scannedStreams}. */
  @Nullable List<String> selectScannedStreams() {
    List<String> previous = published == null ? null : published.getOutput().scannedStreams();
    if (scannedStreams.isEmpty()) return previous;
    if (!hasPendingKeys) return List.copyOf(scannedStreams);
    // A second scan would repeat the appended rows of the first.
    if (previous == null)
      throw new ConfigurationException(
          "The streams %s cannot get another sink or be added while the job publishes the state that it has started with. Repeat the change when its commit records have \"complete\": true."
              .formatted(scannedStreams));
    return Stream.concat(previous.stream(), scannedStreams.stream()).distinct().toList();
  }
}
