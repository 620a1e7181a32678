package dev.weir.connectors.file;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import java.io.IOException;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Publishes each checkpoint as one directory of files, which appears in one rename. */
public final class DirectorySink implements Sink {
  /** Each task buffers rows for each shard, and each shard costs a file and a sync. */
  static final int MAX_SHARD_COUNT = 4;

  private final OutputDirectory output;
  private final ShardFormat format;

  /** Creates a sink that writes JSON Lines. */
  public DirectorySink(Path outputDirectory) {
    this(outputDirectory, ShardFormat.JSON_LINES);
  }

  DirectorySink(Path outputDirectory, ShardFormat format) {
    this.format = format;
    output = new OutputDirectory(outputDirectory.toAbsolutePath());
  }

  @Override
  public boolean supportsNullsAndDeletes() {
    return true;
  }

  @Override
  public String describeLocation() {
    return output.path().toString();
  }

  @Override
  public Map<String, Integer> prepareStreams(List<OutputSchema<?>> streams, int parallelism)
      throws IOException {
    Map<String, Integer> shardCounts = new HashMap<>();
    for (OutputSchema<?> stream : streams) {
      checkStreamName(stream.name());
      shardCounts.put(stream.name(), Math.min(parallelism, MAX_SHARD_COUNT));
    }
    output.checkNoForeignEntries();
    try {
      DurableFiles.createDirectories(output.getStagingRoot());
    } catch (IOException exception) {
      throw new JobHaltedException(
          "Cannot create output directory %s: %s. Choose a writable directory."
              .formatted(output.path(), FileErrors.describeCause(exception)),
          exception);
    }
    return shardCounts;
  }

  @Override
  public Optional<CommitRecord> readLastCommit() throws IOException {
    return output.readLastCommit();
  }

  /** A volume may be mounted read-only on one machine. */
  @Override
  public void checkReachable(List<OutputSchema<?>> streams) throws IOException {
    checkMounted();
    var _ = readLastCommit();
    Path staging = output.getStagingRoot();
    Path directory = Files.exists(staging) ? staging : output.path();
    directory.getFileSystem().provider().checkAccess(directory, AccessMode.WRITE);
  }

  @Override
  public <T> ChunkEncoder<T> createEncoder(OutputSchema<T> stream, long checkpoint) {
    return format.createEncoder(stream, checkpoint);
  }

  @Override
  public boolean acceptsAllValues() {
    return format == ShardFormat.JSON_LINES;
  }

  @Override
  public SinkSession openSession(SessionContext context) throws IOException {
    checkMounted();
    SessionDirectory directory;
    try {
      directory = SessionDirectory.openSession(output.getStagingRoot(), context);
      output.getMarkers().completeLastCommit();
    } catch (IOException exception) {
      throw DurableFiles.describeWriteFailure(output.path(), exception);
    }
    Optional<CommitRecord> lastCommit = output.readLastCommit();
    // In a repaired output, the last marker may be older than the last checkpoint directory.
    List<Path> lastEntries = new ArrayList<>();
    output.getMarkers().findLastMarker().ifPresent(lastEntries::add);
    lastCommit
        .map(commit -> OutputDirectory.formatCheckpointName(commit.checkpoint()))
        .map(output.path()::resolve)
        .ifPresent(lastEntries::add);
    return new Session(directory, lastCommit, lastEntries);
  }

  /** {@link #prepareStreams} has left an entry, so an empty directory is a bare mount point. */
  private void checkMounted() throws IOException {
    if (Files.exists(output.getStagingRoot()) || output.readLastCommit().isPresent()) return;
    throw new JobHaltedException(
        "The output %s is behind the state: it is absent or empty. Mount it on every worker, restore it, or create %s if it has never had a checkpoint. Then resume the job."
            .formatted(output.path(), output.getStagingRoot()),
        new NoSuchFileException(output.getStagingRoot().toString()));
  }

  private static void checkStreamName(String name) {
    if (name.matches("[\\p{L}\\p{N}][^/\\\\\\p{Cntrl}]{0,62}")
        && !name.equals(OutputDirectory.COMMIT_FILE_NAME)) {
      return;
    }
    throw new ConfigurationException(
        "The stream name '%s' cannot be a directory name: it must start with a letter or digit, have at most 63 characters and no slash, and differ from %s"
            .formatted(name, OutputDirectory.COMMIT_FILE_NAME));
  }

  private final class Session implements SinkSession {
    private final SessionDirectory directory;
    private final Optional<CommitRecord> lastCommit;
    private List<Path> lastEntries;

    Session(SessionDirectory directory, Optional<CommitRecord> lastCommit, List<Path> lastEntries) {
      this.directory = directory;
      this.lastCommit = lastCommit;
      this.lastEntries = lastEntries;
    }

    @Override
    public Optional<CommitRecord> getLastCommit() {
      return lastCommit;
    }

    @Override
    public SinkTransaction beginTransaction(CommitRecord commit, Map<Shard, Long> rowCounts)
        throws IOException {
      return new DirectoryTransaction(
          output,
          format,
          directory,
          commit,
          rowCounts.keySet(),
          lastEntries,
          entries -> lastEntries = entries);
    }

    @Override
    public void close() {
      directory.discardEntries();
    }
  }
}
