package dev.weir.connectors.discard;

import static java.util.stream.Collectors.toMap;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.file.DurableFiles;
import dev.weir.connectors.file.SessionDirectory;
import dev.weir.connectors.json.CommitRecordJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Drops all rows without encoding them, and keeps the last commit record in one file. Sessions are
 * fenced as in the directory sink, in a hidden directory beside that file.
 */
public final class DiscardSink implements Sink {
  private final Path commitFile;

  public DiscardSink(Path commitFile) {
    this.commitFile = commitFile.toAbsolutePath();
  }

  @Override
  public boolean supportsNullsAndDeletes() {
    return true;
  }

  @Override
  public String describeLocation() {
    return "discard://" + commitFile;
  }

  @Override
  public Map<String, Integer> prepareStreams(List<OutputSchema<?>> streams, int parallelism) {
    return streams.stream().collect(toMap(OutputSchema::name, _ -> 1));
  }

  @Override
  public Optional<CommitRecord> readLastCommit() throws IOException {
    if (Files.isDirectory(commitFile)) {
      throw new JobHaltedException(
          "Output %s is a directory; expected the path of a file.".formatted(describeLocation()));
    }
    try {
      return Optional.of(CommitRecordJson.decodeCommit(Files.readAllBytes(commitFile)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public <T> ChunkEncoder<T> createEncoder(OutputSchema<T> stream, long checkpoint) {
    return new ChunkEncoder<>() {
      @Override
      public void appendRow(T row) {}

      @Override
      public int getBufferedByteCount() {
        return 0;
      }

      @Override
      public byte[] finishChunk() {
        return new byte[0];
      }
    };
  }

  @Override
  public SinkSession openSession(SessionContext context) throws IOException {
    Path stagingRoot = commitFile.resolveSibling("." + commitFile.getFileName() + ".staging");
    SessionDirectory directory = SessionDirectory.openSession(stagingRoot, context);
    DurableFiles.syncDirectory(commitFile.resolveSibling(""));
    return new Session(commitFile, directory, readLastCommit());
  }

  private record Session(
      Path commitFile, SessionDirectory directory, Optional<CommitRecord> lastCommit)
      implements SinkSession {
    @Override
    public Optional<CommitRecord> getLastCommit() {
      return lastCommit;
    }

    @Override
    public SinkTransaction beginTransaction(CommitRecord commit, Map<Shard, Long> rowCounts)
        throws IOException {
      Path stagedFile = directory.resolveEntry("commit.json");
      try {
        DurableFiles.writeFile(stagedFile, CommitRecordJson.encodeCommit(commit));
      } catch (IOException exception) {
        throw directory.convertWriteFailure(commitFile, exception);
      }
      return new SinkTransaction() {
        @Override
        public void writeShard(Shard shard, ChunkIterator chunks) {}

        @Override
        public void commitTransaction() throws IOException {
          try {
            directory.publishEntry(stagedFile, commitFile);
          } catch (IOException exception) {
            throw directory.convertWriteFailure(commitFile, exception);
          }
        }
      };
    }

    @Override
    public void close() {
      directory.discardEntries();
    }
  }
}
