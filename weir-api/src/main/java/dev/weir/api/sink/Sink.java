package dev.weir.api.sink;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;

/**
 * An output that exposes each checkpoint in one atomic step.
 *
 * <p>Tasks encode rows into chunks, which are saved with the checkpoint. After the save, one worker
 * publishes them through a {@link SinkSession}. After any failure the engine closes the session,
 * opens another and consults its last commit record, so a sink never retries a commit of unknown
 * outcome. All methods but {@link #createEncoder} may block.
 */
public interface Sink {
  /** Describes the output for messages and status, without secrets. */
  String describeLocation();

  /**
   * Creates or checks what the streams need, such as topics or tables, and returns each stream's
   * shard count. It is called at each submission, after {@link #readLastCommit} has shown that the
   * output belongs to the job.
   */
  Map<String, Integer> prepareStreams(List<OutputSchema<?>> streams, int parallelism)
      throws IOException;

  /**
   * Throws {@link dev.weir.api.JobHaltedException} unless the output can continue the streams that
   * the job's saved version had. It is called before {@link #prepareStreams}, and changes nothing.
   *
   * @param savedUpsertKeys for each saved stream, its upsert key columns; none for an append stream
   */
  default void checkSavedStreams(
      List<OutputSchema<?>> streams, Map<String, List<String>> savedUpsertKeys)
      throws IOException {}

  /**
   * Returns, by stream, a text with what all processes and every replay must agree on, such as a
   * topic or a schema id. It is called at each submission, before {@link #prepareStreams}, and the
   * result is saved with every checkpoint. It should ask no server about an unchanged stream.
   *
   * @param savedBindings those of the streams of which this sink may have rows, and an empty text
   *     for each of them that has no binding
   * @param isTrial whether only to check, and to change nothing; the result is then ignored
   * @throws dev.weir.api.ConfigurationException if a stream cannot continue its saved binding
   */
  default Map<String, String> bindStreams(
      List<OutputSchema<?>> streams, Map<String, String> savedBindings, boolean isTrial)
      throws IOException {
    return Map.of();
  }

  /**
   * Returns the sink through which the engine stages and publishes rows, if one of {@code streams}
   * has a binding. It does not block. A sink that wraps another must wrap its result too.
   *
   * @param bindings the results of {@link #bindStreams}, also those of the job's other sinks
   */
  default Sink withBindings(List<OutputSchema<?>> streams, Map<String, String> bindings) {
    return this;
  }

  /**
   * Returns the function that gives a row its shard, from its first key column alone, or empty to
   * leave that to the engine. One thread uses the function. This method does not block.
   */
  default <T> Optional<ToIntFunction<T>> createPartitioner(OutputSchema<T> stream, int shardCount) {
    return Optional.empty();
  }

  /**
   * Returns whether the sink applies {@link RowFormat#nullFlags} and {@link RowFormat#deleteFlag}.
   * If not, a job that has either is refused.
   */
  default boolean supportsNullsAndDeletes() {
    return false;
  }

  /**
   * Returns whether readers get rows in order only within one shard. If so, a job keeps the first
   * shard count of each stream that has key columns, because another count would move keys.
   */
  default boolean isOrderedPerShard() {
    return false;
  }

  /**
   * Returns the usual time between two commits. The engine publishes the checkpoints that are saved
   * meanwhile in one transaction, with the commit record of the last. It commits sooner at a stop,
   * at the end of the input, and at half of {@link Sinks#maxBacklog}.
   */
  default Duration getCommitInterval() {
    return Duration.ZERO;
  }

  /**
   * Returns the latest visible commit record. It changes nothing and fences nobody, because the
   * output may be another job's.
   */
  Optional<CommitRecord> readLastCommit() throws IOException;

  /**
   * Returns a text that is equal for all locations that reach this output now, whatever their user
   * or host name. It changes nothing. A job whose new sinks have equal results is refused.
   */
  default String readOutputIdentity() throws IOException {
    return describeLocation();
  }

  /**
   * Returns the last commit record of a job that has ended, before another job continues from its
   * checkpoint. If a commit of {@code jobId} may still be pending or partly exposed, the sink
   * settles it first, and prevents later ones.
   *
   * @throws dev.weir.api.JobHaltedException if the output may lack rows of that commit, or have
   *     rows of a later one
   */
  default Optional<CommitRecord> readFinalCommit(String jobId, List<OutputSchema<?>> streams)
      throws IOException {
    return readLastCommit();
  }

  /**
   * Throws unless this process reaches every server that publishing needs. It changes nothing.
   * During an outage the engine compares the results of several workers, to find one that is cut
   * off.
   */
  default void checkReachable(List<OutputSchema<?>> streams) throws IOException {
    var _ = readLastCommit();
  }

  /**
   * Is like {@link #checkReachable(List)}, and sends each server about {@code byteCount} bytes. The
   * engine compares its duration with the rate of a write that {@link
   * ShardWriter#countDeliveredBytes counts its bytes}.
   */
  default void checkReachable(List<OutputSchema<?>> streams, int byteCount) throws IOException {
    checkReachable(streams);
  }

  /** Creates an encoder for rows of {@code stream} that belong to {@code checkpoint}. */
  <T> ChunkEncoder<T> createEncoder(OutputSchema<T> stream, long checkpoint);

  /**
   * Returns whether the encoders never refuse a value. A job that combines checkpoints encodes rows
   * only at their publication. Unless this is true, it also encodes them as they are staged, so
   * that no saved checkpoint has a row that cannot be published.
   */
  default boolean acceptsAllValues() {
    return false;
  }

  /** Opens a session. Once it returns, no transaction of an earlier session can commit. */
  SinkSession openSession(SessionContext context) throws IOException;

  /**
   * Returns whether transactions usually have a {@link SinkTransaction#getSharedHandle}. It decides
   * to which workers the engine sends chunks while their checkpoint is being saved.
   */
  default boolean hasSharedTransactions() {
    return false;
  }

  /**
   * Does the slow, one-time work of a process's first {@link #openWriter}, such as loading a client
   * library. Any worker may have to write after a recovery, so each one calls it at the start of an
   * attempt. A failure is ignored.
   */
  default void warmUpWriter() throws IOException {}

  /**
   * Opens a writer, on another worker, for the transaction of {@link
   * SinkTransaction#getSharedHandle}.
   */
  default ShardWriter openWriter(byte[] sharedHandle) throws IOException {
    throw new UnsupportedOperationException(describeLocation() + " has no shared transactions");
  }
}
