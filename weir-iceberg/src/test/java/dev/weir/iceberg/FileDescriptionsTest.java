package dev.weir.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.internal.HeapBudget;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class FileDescriptionsTest {
  private static final int COLUMN_COUNT = 1000;
  private static final PartitionSpec SPEC =
      PartitionSpec.builderFor(
              new Schema(Types.NestedField.required(1, "day", Types.LongType.get())))
          .identity("day")
          .build();
  private static final Map<Integer, Long> COLUMN_SIZES =
      IntStream.range(0, COLUMN_COUNT).boxed().collect(Collectors.toMap(id -> id, _ -> 1L));

  @Test
  void keepsAllButStatisticsBeyondLimit() {
    int keptCount = (int) (HeapBudget.STAGED_OUTPUT.getLimitBytes() / (COLUMN_COUNT << 10));
    List<ContentFile<?>> originals =
        IntStream.range(0, keptCount + 10)
            .<ContentFile<?>>mapToObj(FileDescriptionsTest::createFile)
            .toList();
    FileDescriptions descriptions = new FileDescriptions(Map.of(SPEC.specId(), SPEC));

    originals.forEach(descriptions::addFile);

    List<ContentFile<?>> files = descriptions.getFiles();
    assertThat(files.stream().map(FileDescriptionsTest::describeFile).toList())
        .isEqualTo(originals.stream().map(FileDescriptionsTest::describeFile).toList());
    assertThat(files.subList(0, keptCount)).allMatch(file -> file.columnSizes() != null);
    assertThat(files.subList(keptCount, files.size())).allMatch(file -> file.columnSizes() == null);
    // The last file is a delete file or a data file, depending on the heap.
    int lastDataIndex = (files.size() - 1) / 2 * 2;
    assertThat(((PartitionData) files.get(lastDataIndex).partition()).getSchema())
        .isSameAs(((PartitionData) files.get(lastDataIndex - 2).partition()).getSchema());
  }

  private static ContentFile<?> createFile(int index) {
    Metrics metrics = new Metrics(index + 1L, COLUMN_SIZES, null, null, null);
    if (index % 2 == 0) {
      return DataFiles.builder(SPEC)
          .withPath(index + ".parquet")
          .withPartitionPath("day=" + index)
          .withFileSizeInBytes(index + 100)
          .withMetrics(metrics)
          .withSplitOffsets(List.of(index + 4L))
          .build();
    }
    return FileMetadata.deleteFileBuilder(SPEC)
        .ofEqualityDeletes(1, index)
        .withPath(index + "-deletes.parquet")
        .withPartitionPath("day=" + index)
        .withFileSizeInBytes(index + 100)
        .withMetrics(metrics)
        .build();
  }

  private static String describeFile(ContentFile<?> file) {
    return "%s %s %s %s %d %d %s %s"
        .formatted(
            file.content(),
            file.location(),
            file.format(),
            file.partition(),
            file.recordCount(),
            file.fileSizeInBytes(),
            file.splitOffsets(),
            file.equalityFieldIds());
  }
}
