package dev.weir.tools.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.InputFile;
import dev.hardwood.row.StructAccessor;
import dev.weir.iceberg.CommitTable;
import dev.weir.iceberg.IcebergCatalog;
import dev.weir.iceberg.IcebergLocation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/**
 * Output in the Iceberg tables of one namespace. The billing table changes in place, so the job
 * must not be publishing. It holds the keys of that table's delete files on the heap.
 */
public final class IcebergOutput implements OutputReader, AutoCloseable {
  private static final String CHECKPOINT_COLUMN = "weir_checkpoint";

  /** A data file that the sink has written, so that all of its rows have one checkpoint. */
  public record WrittenFile(String location, long checkpoint, long rowCount) {}

  private record BillingKey(long meterId, String period) {
    static BillingKey readKey(StructAccessor row) {
      return new BillingKey(row.getLong("meter_id"), row.getString("period"));
    }
  }

  private final IcebergCatalog catalog;
  private final Map<String, List<Commit>> commitsByFile = new ConcurrentHashMap<>();

  public IcebergOutput(String location) throws IOException {
    catalog =
        new IcebergCatalog(
            IcebergLocation.parseLocation(location, path -> Path.of(path).toAbsolutePath()));
  }

  @Override
  public List<Commit> readCommits() throws IOException {
    return catalog.runOperation(
        () -> {
          List<Commit> commits = new ArrayList<>();
          Table table = catalog.findTable(CommitTable.NAME).orElse(null);
          if (table == null) return commits;
          for (FileScanTask task : planFiles(table))
            commits.addAll(readCommitFile(table, task.file()));
          commits.sort(Comparator.comparingLong(Commit::checkpoint));
          return commits;
        });
  }

  private List<Commit> readCommitFile(Table table, DataFile file) throws IOException {
    List<Commit> known = commitsByFile.get(file.location());
    if (known != null) return known;
    List<Commit> commits = new ArrayList<>();
    scanFile(
        table,
        file,
        row ->
            commits.add(
                Commit.parseJson(row.getString(CommitTable.RECORD_COLUMN).getBytes(UTF_8))));
    commitsByFile.put(file.location(), commits);
    return commits;
  }

  @Override
  public List<Split> listSplits(List<Commit> commits, Set<RowStream> streams) throws IOException {
    List<Split> splits = new ArrayList<>();
    for (RowStream stream : streams) splits.addAll(catalog.runOperation(() -> listSplits(stream)));
    return splits;
  }

  private List<Split> listSplits(RowStream stream) throws IOException {
    Table table = catalog.findTable(stream.getName()).orElse(null);
    if (table == null) return List.of();
    List<FileScanTask> tasks = planFiles(table);
    Map<BillingKey, Long> deleteSequences = readDeletes(stream, table, tasks);
    List<Split> splits = new ArrayList<>();
    for (FileScanTask task : tasks) {
      long sequence = task.file().dataSequenceNumber();
      splits.add(
          action ->
              scanFile(
                  table,
                  task.file(),
                  row -> {
                    if (deleteSequences.isEmpty()
                        || deleteSequences.getOrDefault(BillingKey.readKey(row), 0L) <= sequence)
                      action.accept(
                          Row.readColumns(stream, row::getValue), row.getLong(CHECKPOINT_COLUMN));
                  }));
    }
    return splits;
  }

  /** Returns, for each key, the sequence number before which its rows are deleted. */
  private Map<BillingKey, Long> readDeletes(RowStream stream, Table table, List<FileScanTask> tasks)
      throws IOException {
    Map<String, DeleteFile> files = new HashMap<>();
    tasks.forEach(task -> task.deletes().forEach(file -> files.put(file.location(), file)));
    Map<BillingKey, Long> sequences = new HashMap<>();
    for (DeleteFile file : files.values()) {
      if (stream != RowStream.BILLING || file.content() != FileContent.EQUALITY_DELETES)
        throw new VerificationException(
            "another engine has deleted rows of %s in %s"
                .formatted(stream.getName(), file.location()));
      scanFile(
          table,
          file,
          row -> sequences.merge(BillingKey.readKey(row), file.dataSequenceNumber(), Math::max));
    }
    return sequences;
  }

  /** Lists the data files of a table that no other engine has compacted. */
  public List<WrittenFile> listFiles(RowStream stream) throws IOException {
    return catalog.runOperation(
        () -> {
          Table table = catalog.findTable(stream.getName()).orElse(null);
          if (table == null) return List.of();
          int fieldId = table.schema().findField(CHECKPOINT_COLUMN).fieldId();
          List<WrittenFile> files = new ArrayList<>();
          for (FileScanTask task : planFiles(table)) {
            ByteBuffer bound = Objects.requireNonNull(task.file().lowerBounds().get(fieldId));
            long checkpoint = Conversions.<Long>fromByteBuffer(Types.LongType.get(), bound);
            files.add(
                new WrittenFile(task.file().location(), checkpoint, task.file().recordCount()));
          }
          return files;
        });
  }

  @Override
  public boolean keepsOnlyLatestBilling() {
    return true;
  }

  @Override
  public boolean hasRowOrder() {
    return false;
  }

  @Override
  public void close() {
    catalog.close();
  }

  private static List<FileScanTask> planFiles(Table table) throws IOException {
    List<FileScanTask> tasks = new ArrayList<>();
    try (CloseableIterable<FileScanTask> plan = table.newScan().includeColumnStats().planFiles()) {
      plan.forEach(tasks::add);
    }
    tasks.sort(Comparator.comparing(task -> task.file().location()));
    return tasks;
  }

  private void scanFile(Table table, ContentFile<?> file, Consumer<StructAccessor> action)
      throws IOException {
    byte[] content =
        catalog.runOperation(
            () -> {
              try (InputStream input = table.io().newInputFile(file.location()).newStream()) {
                return input.readAllBytes();
              }
            });
    ParquetRows.scanRows(InputFile.of(ByteBuffer.wrap(content)), action);
  }
}
