package dev.weir.cli.chaos.check;

import dev.weir.cli.chaos.check.VisibleOutput.RowDigest;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.IcebergOutput;
import dev.weir.tools.io.RowStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads the commit records, and then each table's files up to the last of them, as a reader of
 * several tables must. Files never change, so their names stand for their rows.
 */
public final class IcebergObserver implements OutputObserver {
  private final IcebergOutput output;

  public IcebergObserver(String location) throws IOException {
    output = new IcebergOutput(location);
  }

  @Override
  public boolean mayCombineCheckpoints() {
    return true;
  }

  @Override
  public VisibleOutput pollOutput() throws IOException {
    List<Commit> commits = output.readCommits();
    return readFiles(commits, commits.isEmpty() ? 0 : commits.getLast().checkpoint());
  }

  @Override
  public VisibleOutput readToEnd() throws IOException {
    return readFiles(output.readCommits(), Long.MAX_VALUE);
  }

  private VisibleOutput readFiles(List<Commit> commits, long lastCheckpoint) throws IOException {
    Map<Long, RowDigest> digests = new HashMap<>();
    for (RowStream stream : RowStream.values()) {
      for (IcebergOutput.WrittenFile file : output.listFiles(stream)) {
        if (file.checkpoint() <= lastCheckpoint)
          digests.merge(
              file.checkpoint(),
              new RowDigest(file.rowCount(), file.location().hashCode()),
              RowDigest::addDigest);
      }
    }
    return new VisibleOutput(commits, digests);
  }

  @Override
  public void close() {
    output.close();
  }
}
