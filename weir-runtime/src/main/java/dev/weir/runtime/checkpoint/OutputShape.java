package dev.weir.runtime.checkpoint;

import dev.weir.api.sink.Sinks;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The sinks of a job's version, and how rows are staged for them.
 *
 * @param sinks the default sink first
 * @param minUpsertShardCount into how many shards the rows of an upsert stream are staged, if
 *     {@link #combinesCheckpoints}, so that several workers can combine those of one shard of the
 *     sink
 * @param scannedStreams the streams that get the rows of {@link
 *     dev.weir.api.KeyedFunction#processSavedKey}; null for all
 * @param bindings by stream, the results of {@link dev.weir.api.sink.Sink#bindStreams}
 */
public record OutputShape(
    List<SinkShape> sinks,
    long maxBacklog,
    long maxCombinedRows,
    int minUpsertShardCount,
    @Nullable List<String> scannedStreams,
    Map<String, String> bindings) {
  public OutputShape {
    bindings = Objects.requireNonNullElse(bindings, Map.of());
  }

  /**
   * {@code location} has no secrets, and the lists are sorted.
   *
   * @param formerUpserts the upsert streams that have left this sink, whose rows there are outdated
   * @param instantColumns as {@code STREAM.COLUMN}; null before manifest version 9
   */
  public record SinkShape(
      String name,
      String location,
      List<String> streams,
      long commitIntervalMillis,
      List<String> formerUpserts,
      @Nullable List<String> instantColumns) {
    public SinkShape {
      formerUpserts = Objects.requireNonNullElse(formerUpserts, List.of());
    }
  }

  /** Returns the shape of a manifest before version 7. */
  static OutputShape createSingle(Collection<String> streams) {
    return new OutputShape(
        List.of(
            new SinkShape(
                Sinks.DEFAULT_NAME, "", streams.stream().sorted().toList(), 0, List.of(), null)),
        Sinks.DEFAULT_MAX_BACKLOG,
        Sinks.DEFAULT_MAX_COMBINED_ROWS,
        1,
        null,
        Map.of());
  }

  /**
   * Returns whether a sink may fall behind. Rows are then staged in the engine's format, and
   * otherwise in that of the only sink.
   */
  public boolean combinesCheckpoints() {
    return sinks.size() > 1 || sinks.getFirst().commitIntervalMillis() > 0;
  }

  public List<String> listSinkNames() {
    return sinks.stream().map(SinkShape::name).toList();
  }

  public Optional<SinkShape> findSink(String name) {
    return sinks.stream().filter(sink -> sink.name().equals(name)).findFirst();
  }

  public Optional<SinkShape> findSinkOfStream(String stream) {
    return sinks.stream().filter(sink -> sink.streams().contains(stream)).findFirst();
  }

  /** Returns the index of the worker that first runs the transactions of the sink {@code name}. */
  public int getFirstPrimary(String name, int workerCount) {
    return listSinkNames().indexOf(name) % workerCount;
  }

  public long getMinCommitIntervalMillis() {
    return sinks.stream().mapToLong(SinkShape::commitIntervalMillis).min().orElseThrow();
  }

  public boolean isScanned(String stream) {
    return scannedStreams == null || scannedStreams.contains(stream);
  }

  public OutputShape withScannedStreams(@Nullable List<String> streams) {
    return new OutputShape(
        sinks, maxBacklog, maxCombinedRows, minUpsertShardCount, streams, bindings);
  }

  public OutputShape withBindings(Map<String, String> newBindings) {
    return new OutputShape(
        sinks, maxBacklog, maxCombinedRows, minUpsertShardCount, scannedStreams, newBindings);
  }
}
