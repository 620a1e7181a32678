package dev.weir.connectors.file;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.chunk.DecodingLimit;
import dev.weir.connectors.json.CommitRecordJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Builds one checkpoint directory within the session's directory.
 *
 * <p>Invariant: the commit follows the sync of every file and directory that it exposes, and a
 * check that the output still has the session's previous commit.
 */
final class DirectoryTransaction implements SinkTransaction {
  private static final int MAX_CONCURRENCY = 8;

  private final OutputDirectory output;
  private final ShardFormat format;
  private final SessionDirectory session;
  private final CommitRecord commit;
  private final List<Path> previousEntries;
  private final Consumer<List<Path>> entryListener;
  private final String checkpointName;
  private final Path stagedMarker;
  private final Path stagedDirectory;
  private final List<Path> streamDirectories;
  private final Set<Shard> unwrittenShards = ConcurrentHashMap.newKeySet();
  private final DecodingLimit decodingLimit = new DecodingLimit();

  DirectoryTransaction(
      OutputDirectory output,
      ShardFormat format,
      SessionDirectory session,
      CommitRecord commit,
      Set<Shard> shards,
      List<Path> previousEntries,
      Consumer<List<Path>> entryListener)
      throws IOException {
    this.output = output;
    this.format = format;
    this.session = session;
    this.commit = commit;
    this.previousEntries = previousEntries;
    this.entryListener = entryListener;
    checkpointName = OutputDirectory.formatCheckpointName(commit.checkpoint());
    stagedMarker = session.resolveEntry(checkpointName);
    stagedDirectory = CommitMarkers.resolveContent(stagedMarker);
    streamDirectories =
        shards.stream().map(Shard::stream).distinct().map(stagedDirectory::resolve).toList();
    unwrittenShards.addAll(shards);
    try {
      // Creating missing ancestors would undo the fencing of this session.
      Files.createDirectory(stagedMarker);
      Files.createDirectory(stagedDirectory);
      for (Path directory : streamDirectories) Files.createDirectory(directory);
    } catch (IOException exception) {
      throw session.convertWriteFailure(output.path(), exception);
    }
  }

  @Override
  public int getMaxConcurrency() {
    return DecodingLimit.limitThreadCount(MAX_CONCURRENCY);
  }

  @Override
  public void writeShard(Shard shard, ChunkIterator chunks) throws IOException {
    String fileName = String.format(Locale.ROOT, "part-%04d", shard.index());
    Path stem = stagedDirectory.resolve(shard.stream()).resolve(fileName);
    boolean isLoadingChunk = false;
    try (ShardFormat.Writer writer = format.openWriter(stem)) {
      while (true) {
        isLoadingChunk = true;
        byte[] chunk = chunks.readChunk();
        isLoadingChunk = false;
        if (chunk == null) break;
        try (var _ = decodingLimit.reserveChunk(chunk)) {
          writer.writeChunk(chunk);
        }
      }
      writer.syncFiles();
    } catch (IOException exception) {
      throw isLoadingChunk ? exception : session.convertWriteFailure(output.path(), exception);
    }
    unwrittenShards.remove(shard);
  }

  @Override
  public void commitTransaction() throws IOException {
    if (!unwrittenShards.isEmpty()) {
      throw new IllegalStateException(
          "Cannot commit %s: shards %s are not written".formatted(checkpointName, unwrittenShards));
    }
    try {
      DurableFiles.writeFile(
          stagedDirectory.resolve(OutputDirectory.COMMIT_FILE_NAME),
          CommitRecordJson.encodeCommit(commit));
      for (Path directory : streamDirectories) DurableFiles.syncDirectory(directory);
      DurableFiles.syncDirectory(stagedDirectory);
      DurableFiles.syncDirectory(stagedMarker);
      CommitMarkers markers = output.getMarkers();
      Path marker = markers.root().resolve(checkpointName);
      for (Path entry : previousEntries) {
        // The engine compares the next session's last commit with the job's state.
        if (!Files.exists(entry))
          throw new IOException(
              "the directory %s of the previous commit is missing".formatted(entry));
      }
      session.publishEntry(stagedMarker, marker);
      entryListener.accept(List.of(marker, output.path().resolve(checkpointName)));
      markers.exposeCheckpoint(marker);
    } catch (IOException exception) {
      throw session.convertWriteFailure(output.path(), exception);
    }
  }
}
