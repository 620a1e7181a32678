package dev.weir.state.snapshot;

import static dev.weir.state.snapshot.DemandDownloads.BYTES_PER_READ;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class DemandDownloadsTest {
  private static final int READS_PER_TABLE = 10;
  private static final int TABLE_BYTES = READS_PER_TABLE * BYTES_PER_READ;

  private final Queue<Runnable> jobs = new ArrayDeque<>();
  private final List<String> downloadedNames = new ArrayList<>();

  @Test
  void spreadsDownloadsOverUniformReads() {
    DemandDownloads downloads = new DemandDownloads(Runnable::run, TABLE_BYTES);
    for (int readCount = 1; readCount <= 100; readCount++) {
      recordReads(downloads, "table-" + readCount, 1);
      assertThat(downloadedNames).hasSize(readCount / READS_PER_TABLE);
    }
  }

  @Test
  void runsOneDownloadOfEachTableWithinMaxRunningBytes() {
    DemandDownloads downloads = new DemandDownloads(jobs::add, 2L * TABLE_BYTES);
    for (String name : List.of("a", "b", "c")) recordReads(downloads, name, 100);
    runJobs();
    assertThat(downloadedNames).containsExactly("a", "b");
  }

  @Test
  void runsOversizedDownloadAloneAndKeepsCreditForOneTable() {
    DemandDownloads downloads = new DemandDownloads(jobs::add, 1);
    recordReads(downloads, "a", 100);
    recordReads(downloads, "b", 100);
    for (String name : List.of("c", "d")) {
      runJobs();
      recordReads(downloads, name, 1);
    }
    runJobs();
    assertThat(downloadedNames).containsExactly("a", "c");
  }

  private void recordReads(DemandDownloads downloads, String tableName, int readCount) {
    for (int i = 0; i < readCount; i++) {
      downloads.recordRead(tableName, TABLE_BYTES, () -> downloadedNames.add(tableName));
    }
  }

  private void runJobs() {
    while (!jobs.isEmpty()) jobs.remove().run();
  }
}
