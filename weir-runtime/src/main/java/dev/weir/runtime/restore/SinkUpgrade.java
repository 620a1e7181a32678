package dev.weir.runtime.restore;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.JobGraph;
import dev.weir.api.graph.NamedSink;
import dev.weir.api.sink.OutputSchema;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.OutputShape;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fits the sinks of a new version of a job to those of its checkpoint.
 *
 * <p>Invariant: each upsert stream that gets another sink is scanned, so that the sink has the rows
 * of all saved keys. That sink has never had the stream, because a scan visits no deleted key.
 */
public final class SinkUpgrade {
  /**
   * With a sink's name, the argument of {@code --drop-saved} that abandons its unpublished rows.
   */
  public static final String DROP_PREFIX = "sink:";

  /** More would add little speed, and many small parts. */
  private static final int MAX_UPSERT_SHARD_COUNT = 128;

  private final @Nullable JobShape saved;
  private final JobGraph graph;
  private final List<NamedSink> sinks;

  /** {@code saved} is null if the output is new. */
  public SinkUpgrade(@Nullable JobShape saved, JobGraph graph) {
    this.saved = saved;
    this.graph = graph;
    sinks =
        saved == null ? graph.listSinks(List.of()) : SinkNames.listSinks(graph, saved.getOutput());
  }

  public List<NamedSink> getSinks() {
    return sinks;
  }

  /** Returns those streams of {@code sink} that it has had in the checkpoint. */
  public List<String> listSavedStreams(NamedSink sink) {
    return Optional.ofNullable(saved)
        .flatMap(shape -> shape.getOutput().findSink(sink.name()))
        .map(OutputShape.SinkShape::streams)
        .orElse(List.of());
  }

  /**
   * Returns whether {@code stream} went to another sink in the checkpoint, or {@code sink} is new.
   */
  public boolean isMoved(NamedSink sink, String stream) {
    if (saved == null) return false;
    OutputShape output = saved.getOutput();
    return output
        .findSinkOfStream(stream)
        .map(previous -> !previous.name().equals(sink.name()))
        .orElse(output.findSink(sink.name()).isEmpty());
  }

  /**
   * Returns whether the keys of {@code stream} must stay in their shards. A removed stream may
   * return to any sink.
   */
  public boolean keepsShards(String stream) {
    return sinks.stream()
        .filter(sink -> sink.listStreamNames().contains(stream))
        .findFirst()
        .map(sink -> sink.sink().isOrderedPerShard() && !isMoved(sink, stream))
        .orElseGet(() -> sinks.stream().anyMatch(sink -> sink.sink().isOrderedPerShard()));
  }

  /** Returns the saved sinks whose staged rows this version cannot publish. */
  public List<String> listChangedSinks() {
    JobShape shape = saved;
    if (shape == null) return List.of();
    return shape.getOutput().listSinkNames().stream()
        .filter(
            name ->
                sinks.stream()
                    .noneMatch(sink -> sink.name().equals(name) && hasSameStreams(shape, sink)))
        .toList();
  }

  /** Returns whether {@code shape} has {@code sink} with the same streams, columns and keys. */
  public boolean hasSameStreams(JobShape shape, NamedSink sink) {
    List<String> streams = sink.listStreamNames();
    boolean mayHaveOwnFormat = shape.getOutput().sinks().getFirst().name().equals(sink.name());
    return shape
            .getOutput()
            .findSink(sink.name())
            .filter(other -> other.streams().equals(streams))
            .isPresent()
        && (!mayHaveOwnFormat || shape.sinkType().equals(sink.sink().getClass().getName()))
        && streams.stream()
            .allMatch(stream -> StreamUpgrade.hasSameDeclaration(shape, graph, stream));
  }

  /** Returns whether the version must visit all saved keys. */
  boolean needsScan() {
    return !listMovedUpserts().isEmpty();
  }

  private List<String> listMovedUpserts() {
    return sinks.stream()
        .flatMap(
            sink ->
                sink.streams().stream()
                    .filter(stream -> stream.isUpsert() && isMoved(sink, stream.name())))
        .map(OutputSchema::name)
        .toList();
  }

  /** {@code hasPendingKeys} is whether the checkpoint is in the middle of a scan. */
  OutputShape describeOutput(boolean hasPendingKeys, int parallelism) {
    return new OutputShape(
        sinks.stream()
            .map(
                sink ->
                    new OutputShape.SinkShape(
                        sink.name(),
                        sink.sink().describeLocation(),
                        sink.listStreamNames(),
                        sink.sink().getCommitInterval().toMillis(),
                        continueFormerUpserts(sink)))
            .toList(),
        graph.sinks().maxBacklog(),
        graph.sinks().maxCombinedRows(),
        Math.min(parallelism, MAX_UPSERT_SHARD_COUNT),
        selectScannedStreams(hasPendingKeys),
        Map.of());
  }

  /** Refuses the return of an upsert stream from another sink to {@code sink}. */
  private List<String> continueFormerUpserts(NamedSink sink) {
    if (saved == null) return List.of();
    Set<String> streams = new TreeSet<>();
    saved
        .getOutput()
        .findSink(sink.name())
        .ifPresent(previous -> streams.addAll(previous.formerUpserts()));
    for (String stream : sink.listStreamNames()) {
      if (streams.contains(stream) && isMoved(sink, stream))
        throw new ConfigurationException(
            "The upsert stream %s cannot return to %s, which would keep the rows of keys that were deleted since it left. Leave the stream at its sink, or start a new job with new outputs from a savepoint."
                .formatted(stream, sink.sink().describeLocation()));
    }
    listSavedStreams(sink).stream().filter(saved::isUpsert).forEach(streams::add);
    sink.listStreamNames().forEach(streams::remove);
    return List.copyOf(streams);
  }

  private @Nullable List<String> selectScannedStreams(boolean hasPendingKeys) {
    List<String> previous = saved == null ? null : saved.getOutput().scannedStreams();
    if (!needsScan()) return previous;
    if (!hasPendingKeys) return listMovedUpserts();
    // A second scan would repeat the appended rows of the first.
    if (previous == null)
      throw new ConfigurationException(
          "The streams %s cannot get another sink while the job publishes the state that it has started with. Repeat the change when its commit records have \"complete\": true."
              .formatted(listMovedUpserts()));
    return Stream.concat(previous.stream(), listMovedUpserts().stream()).distinct().toList();
  }
}
