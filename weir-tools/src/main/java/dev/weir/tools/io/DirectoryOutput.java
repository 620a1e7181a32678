package dev.weir.tools.io;

import dev.hardwood.InputFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Output with one subdirectory for each checkpoint. */
record DirectoryOutput(Path directory) implements OutputReader {
  @Override
  public List<Commit> readCommits() throws IOException {
    List<Commit> commits = new ArrayList<>();
    for (Path entry : LineFiles.listEntries(directory)) {
      Path file = entry.resolve("commit.json");
      if (!Files.isRegularFile(file))
        throw new VerificationException(entry + " has no commit.json");
      Commit commit = Commit.parseJson(Files.readAllBytes(file));
      if (!entry.equals(resolveCheckpoint(commit))) {
        throw new VerificationException(
            "%s holds the commit record of checkpoint %d".formatted(entry, commit.checkpoint()));
      }
      commits.add(commit);
    }
    return commits;
  }

  @Override
  public List<Split> listSplits(List<Commit> commits, Set<RowStream> streams) throws IOException {
    List<Split> splits = new ArrayList<>();
    for (Commit commit : commits) {
      for (RowStream stream : streams) {
        for (Path file :
            LineFiles.listEntries(resolveCheckpoint(commit).resolve(stream.getName()))) {
          splits.add(
              action -> scanFile(stream, file, row -> action.accept(row, commit.checkpoint())));
        }
      }
    }
    return splits;
  }

  private static void scanFile(RowStream stream, Path file, Consumer<Row> action)
      throws IOException {
    if (file.toString().endsWith(".parquet")) {
      ParquetRows.scanRows(
          InputFile.of(file), row -> action.accept(Row.readColumns(stream, row::getValue)));
    } else {
      LineFiles.scanLines(
          file,
          line -> action.accept(Row.parseJson(stream, line.getBytes(StandardCharsets.UTF_8))));
    }
  }

  private Path resolveCheckpoint(Commit commit) {
    return directory.resolve("checkpoint-%012d".formatted(commit.checkpoint()));
  }
}
