package dev.weir.iceberg;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SupportsPrefixOperations;

/**
 * Runs a test's action where a publisher has decided on a commit, but has not sent it: when it
 * writes the commit's manifest list.
 */
public final class InterceptingFileIo implements SupportsPrefixOperations {
  private static final AtomicInteger remainingCommitCount = new AtomicInteger(-1);
  private static volatile IcebergCatalog.Action action = () -> {};

  private final WarehouseFileIo files = new WarehouseFileIo();

  /** Runs {@code newAction} once, after {@code commitCount} further commits. */
  static void interceptCommit(int commitCount, IcebergCatalog.Action newAction) {
    action = newAction;
    remainingCommitCount.set(commitCount);
  }

  static boolean hasRunAction() {
    return remainingCommitCount.get() < 0;
  }

  @Override
  public OutputFile newOutputFile(String location) {
    try {
      if (location.contains("/snap-") && remainingCommitCount.getAndDecrement() == 0)
        action.runAction();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return files.newOutputFile(location);
  }

  @Override
  public void initialize(Map<String, String> properties) {
    files.initialize(properties);
  }

  @Override
  public InputFile newInputFile(String location) {
    return files.newInputFile(location);
  }

  @Override
  public void deleteFile(String location) {
    files.deleteFile(location);
  }

  @Override
  public Iterable<FileInfo> listPrefix(String prefix) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void deletePrefix(String prefix) {
    try {
      files.deleteDirectory(prefix);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void close() {
    files.close();
  }
}
