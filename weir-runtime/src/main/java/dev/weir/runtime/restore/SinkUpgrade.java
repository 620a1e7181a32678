package dev.weir.runtime.restore;

import dev.weir.api.graph.JobGraph;
import dev.weir.api.graph.NamedSink;
import dev.weir.api.sink.Column;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.OutputShape;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Fits the sinks of a new version of a job to those of its checkpoint. */
public final class SinkUpgrade {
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
            .filter(
                other ->
                    other.instantColumns() == null
                        || other.instantColumns().equals(listInstantColumns(sink)))
            .isPresent()
        && (!mayHaveOwnFormat || shape.sinkType().equals(sink.sink().getClass().getName()))
        && streams.stream()
            .allMatch(stream -> StreamUpgrade.hasSameDeclaration(shape, graph, stream));
  }

  /** A string and an instant are staged alike, but a sink may encode only the latter as a time. */
  private static List<String> listInstantColumns(NamedSink sink) {
    return sink.streams().stream()
        .flatMap(
            stream ->
                stream.format().columns().stream()
                    .filter(column -> column instanceof Column.OfString<?> text && text.isInstant())
                    .map(column -> stream.name() + "." + column.name()))
        .sorted()
        .toList();
  }

  OutputShape describeOutput(UpsertUpgrade upserts, int parallelism) {
    return new OutputShape(
        sinks.stream()
            .map(
                sink ->
                    new OutputShape.SinkShape(
                        sink.name(),
                        sink.sink().describeLocation(),
                        sink.listStreamNames(),
                        sink.sink().getCommitInterval().toMillis(),
                        upserts.listFormerUpserts(sink),
                        listInstantColumns(sink)))
            .toList(),
        graph.sinks().maxBacklog(),
        graph.sinks().maxCombinedRows(),
        Math.min(parallelism, MAX_UPSERT_SHARD_COUNT),
        upserts.selectScannedStreams(),
        Map.of());
  }
}
