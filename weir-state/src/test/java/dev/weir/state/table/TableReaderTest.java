package dev.weir.state.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.state.MemoryObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableReaderTest {
  @TempDir Path cacheDirectory;

  @Test
  void servesDownloadedTableThatWasUnpinnedWithoutDiskError() throws IOException {
    MemoryObjectStore objects = new MemoryObjectStore();
    objects.putObject("table", new byte[10], 0, 10);
    Table table =
        new Table(new TableLocation("table", 0), 10, 0, 0, 0, 0, new EntryKey(), new EntryKey());
    DiskCache.JobFiles files = new DiskCache(cacheDirectory, 100).getJobFiles("job");
    TableReader reader =
        new TableReader(objects, files, new TableCache(0), TableReader.LookupListener.NONE);

    TableReader downloadedReader =
        reader.downloadRange(TableRange.coverTable(table), List.of(table));
    objects.deleteObjects(List.of("table"));

    assertThat(downloadedReader.readRemoteRange(table, 2, 3)).hasSize(3);
    assertThat(files.writeFile("table", new byte[10], 10)).isTrue();
    assertThat(cacheDirectory).isEmptyDirectory();
  }
}
