package dev.weir.cli.chaos.check;

import dev.weir.cli.chaos.check.VisibleOutput.RowDigest;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.OutputReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Reads all files of a checkpoint directory as soon as it appears. A file counts as one row. */
public final class DirectoryObserver implements OutputObserver {
  private final Path directory;
  private final Map<Long, RowDigest> rowsByCheckpoint = new HashMap<>();

  public DirectoryObserver(Path directory) {
    this.directory = directory;
  }

  @Override
  public VisibleOutput pollOutput() throws IOException {
    List<Commit> commits = OutputReader.openOutput(directory.toString(), null).readCommits();
    for (Commit commit : commits) {
      if (!rowsByCheckpoint.containsKey(commit.checkpoint())) {
        rowsByCheckpoint.put(commit.checkpoint(), digestCheckpoint(commit.checkpoint()));
      }
    }
    return new VisibleOutput(commits, rowsByCheckpoint);
  }

  private RowDigest digestCheckpoint(long checkpoint) throws IOException {
    RowDigest digest = RowDigest.EMPTY;
    try (Stream<Path> paths =
        Files.walk(directory.resolve("checkpoint-%012d".formatted(checkpoint)))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        digest = digest.addDigest(RowDigest.digestRow(file.hashCode(), Files.readAllBytes(file)));
      }
    }
    return digest;
  }
}
