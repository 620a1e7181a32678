package dev.weir.iceberg;

import dev.weir.api.internal.HeapBudget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionSpec;

/**
 * The files of one table's commit, which the library needs on the heap at once. Their optional
 * column statistics end at the limit of staged output.
 */
final class FileDescriptions {
  /** The heap of one column's counts and bounds, in the five maps of a file's description. */
  private static final int STATISTICS_BYTES_PER_COLUMN = 1 << 10;

  private final Map<Integer, PartitionSpec> specsById;
  private final List<ContentFile<?>> files = new ArrayList<>();

  // A builder's data files share the Avro schema of their partition, which is half of a
  // description.
  private final Map<Integer, DataFiles.Builder> dataBuildersBySpecId = new HashMap<>();

  private long freeBytes = HeapBudget.STAGED_OUTPUT.getLimitBytes();

  FileDescriptions(Map<Integer, PartitionSpec> specsById) {
    this.specsById = specsById;
  }

  void addFile(ContentFile<?> file) {
    if (file.columnSizes() != null)
      freeBytes -= (long) STATISTICS_BYTES_PER_COLUMN * file.columnSizes().size();
    files.add(freeBytes >= 0 ? file : copyWithoutStatistics(file));
  }

  List<ContentFile<?>> getFiles() {
    return files;
  }

  private ContentFile<?> copyWithoutStatistics(ContentFile<?> file) {
    if (file instanceof DataFile rows) {
      return dataBuildersBySpecId
          .computeIfAbsent(file.specId(), id -> DataFiles.builder(specsById.get(id)))
          .copy(rows.copyWithoutStats())
          .build();
    }
    return ((DeleteFile) file).copyWithoutStats();
  }
}
