package dev.weir.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.CommitRecord;
import dev.weir.connectors.json.CommitRecordJson;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The progress of an output. It is a property of {@link CommitTable}, so that no expiry of
 * snapshots removes it.
 *
 * @param session the random name of the only session that may change this state
 * @param last the latest publication that all tables show
 * @param pending a publication that is decided, but that some tables may lack
 * @param tableCheckpoints for each table, the checkpoint of the last complete publication that
 *     added to it
 * @param abandonedDirectories the latest directories whose transactions can no longer commit
 */
record CommitState(
    int formatVersion,
    String jobId,
    long epoch,
    String session,
    @Nullable Publication last,
    @Nullable Publication pending,
    Map<String, Long> tableCheckpoints,
    List<String> abandonedDirectories) {
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_ABANDONED_COUNT = 8;
  private static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  static final CommitState INITIAL =
      new CommitState(FORMAT_VERSION, "", 0, "", null, null, Map.of(), List.of());

  /**
   * One transaction.
   *
   * @param directory the name under which each table has the transaction's files
   * @param shards the indexes of the written shards, by table
   */
  record Publication(
      long checkpoint, String commitRecord, String directory, Map<String, List<Integer>> shards) {
    CommitRecord decodeCommit() {
      return CommitRecordJson.decodeCommit(commitRecord.getBytes(UTF_8));
    }
  }

  static CommitState decodeState(String text) {
    try {
      JsonNode json = JSON.readTree(text);
      int version = json.required("format_version").asInt();
      if (version == FORMAT_VERSION) return JSON.treeToValue(json, CommitState.class);
      throw new JobHaltedException(
          "The Iceberg output has format_version=%d, but this release reads %d. Run the release that wrote it."
              .formatted(version, FORMAT_VERSION));
    } catch (JsonProcessingException | IllegalArgumentException exception) {
      throw new JobHaltedException(
          "The property %s of the Iceberg table %s is damaged. Restore it from an earlier metadata file, or use a new output and state."
              .formatted(CommitTable.STATE_PROPERTY, CommitTable.NAME),
          exception);
    }
  }

  String encodeState() {
    try {
      return JSON.writeValueAsString(this);
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  Optional<CommitRecord> findLastCommit() {
    return Optional.ofNullable(last).map(Publication::decodeCommit);
  }

  long findTableCheckpoint(String table) {
    return tableCheckpoints.getOrDefault(table, 0L);
  }

  /** A session ends with its first failure, so only this directory can hold its undecided files. */
  String formatNextDirectory() {
    return session + "-" + (last == null ? 0 : last.checkpoint());
  }

  /**
   * Returns the abandoned directories whose files no catalog that the job accepts can refer to,
   * once the job has recorded {@link #last} as published. This catalog may be a copy that lacks one
   * publication, whose directory it takes for abandoned; two later ones outdate the original.
   */
  List<String> listDeletableDirectories() {
    long lastBase = last == null ? 0 : parseBaseCheckpoint(last.directory());
    return abandonedDirectories.stream()
        .filter(directory -> parseBaseCheckpoint(directory) < lastBase)
        .toList();
  }

  private static long parseBaseCheckpoint(String directory) {
    return Long.parseLong(directory.substring(directory.lastIndexOf('-') + 1));
  }

  CommitState withSession(String newJobId, long newEpoch, String newSession) {
    List<String> abandoned = new ArrayList<>(abandonedDirectories);
    if (!session.isEmpty() && pending == null) abandoned.add(formatNextDirectory());
    if (abandoned.size() > MAX_ABANDONED_COUNT) abandoned.removeFirst();
    return new CommitState(
        formatVersion, newJobId, newEpoch, newSession, last, pending, tableCheckpoints, abandoned);
  }

  CommitState withPending(Publication publication) {
    return new CommitState(
        formatVersion,
        jobId,
        epoch,
        session,
        last,
        publication,
        tableCheckpoints,
        abandonedDirectories);
  }

  CommitState withCompleted(Publication publication) {
    Map<String, Long> checkpoints = new TreeMap<>(tableCheckpoints);
    publication
        .shards()
        .keySet()
        .forEach(table -> checkpoints.put(table, publication.checkpoint()));
    return new CommitState(
        formatVersion, jobId, epoch, session, publication, null, checkpoints, abandonedDirectories);
  }
}
