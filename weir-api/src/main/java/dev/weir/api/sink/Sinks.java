package dev.weir.api.sink;

import dev.weir.api.ConfigurationException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each output stream to one sink. Each sink commits its streams atomically, and on its own.
 *
 * @param defaultSink takes the streams that {@code sinksByStream} lacks
 * @param sinksByStream streams with the same instance share its transactions
 * @param maxBacklog the checkpoints that a sink may be behind before the job stops its intake
 * @param maxCombinedRows the staged rows of the checkpoints that one transaction may combine
 */
public record Sinks(
    @Nullable Sink defaultSink,
    Map<String, Sink> sinksByStream,
    long maxBacklog,
    long maxCombinedRows) {
  /** The name of {@link #defaultSink}. Each other sink is named after one of its streams. */
  public static final String DEFAULT_NAME = "default";

  public static final long DEFAULT_MAX_BACKLOG = 3600;
  public static final long DEFAULT_MAX_COMBINED_ROWS = 200_000_000;

  /** The leader holds a reference to each checkpoint of a backlog. */
  private static final long MAX_BACKLOG_LIMIT = 100_000;

  public Sinks {
    sinksByStream = Map.copyOf(sinksByStream);
    if (sinksByStream.containsKey(DEFAULT_NAME))
      throw new ConfigurationException(
          "The stream \"%s\" cannot have its own sink, because that name denotes the sink of all other streams. Rename the stream."
              .formatted(DEFAULT_NAME));
    if (maxBacklog < 2 || maxBacklog > MAX_BACKLOG_LIMIT)
      throw new ConfigurationException(
          "--max-sink-backlog=%d is not between 2 and %d".formatted(maxBacklog, MAX_BACKLOG_LIMIT));
    if (maxCombinedRows < 1)
      throw new ConfigurationException(
          "--max-combined-rows=%d is below 1".formatted(maxCombinedRows));
  }

  /** Sends all streams to {@code defaultSink}. */
  public Sinks(Sink defaultSink) {
    this(defaultSink, Map.of(), DEFAULT_MAX_BACKLOG, DEFAULT_MAX_COMBINED_ROWS);
  }

  /** Sends {@code stream} to {@code sink} instead. */
  public Sinks withSink(String stream, Sink sink) {
    Map<String, Sink> sinks = new HashMap<>(sinksByStream);
    sinks.put(stream, sink);
    return new Sinks(defaultSink, sinks, maxBacklog, maxCombinedRows);
  }

  public Sinks withLimits(long newMaxBacklog, long newMaxCombinedRows) {
    return new Sinks(defaultSink, sinksByStream, newMaxBacklog, newMaxCombinedRows);
  }

  /** Throws {@link ConfigurationException} if {@code stream} has no sink. */
  public Sink getSink(String stream) {
    Sink sink = sinksByStream.getOrDefault(stream, defaultSink);
    if (sink == null)
      throw new ConfigurationException(
          "The stream %1$s has no sink. Add --output %1$s=LOCATION, or --output LOCATION for all other streams."
              .formatted(stream));
    return sink;
  }
}
