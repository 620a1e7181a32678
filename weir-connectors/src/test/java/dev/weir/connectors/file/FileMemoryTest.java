package dev.weir.connectors.file;

import static dev.weir.connectors.file.SourceDriver.compressText;
import static dev.weir.connectors.file.SourceDriver.writeFile;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads input that exceeds the heap of a child process, and ten times that input. */
class FileMemoryTest {
  private static final String HEAP_OPTION = "-Xmx24m";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {600, 6_000})
  void retainsNoFieldNames(int recordCount) throws Exception {
    Path file = directory.resolve("a.jsonl.gz");
    try (OutputStream stream = Files.newOutputStream(file)) {
      byte[] namePrefix = compressText("{\"id\":1,\"" + "k".repeat(30_000));
      for (int index = 0; index < recordCount; index++) {
        stream.write(namePrefix);
        stream.write(compressText(index + "\":1}\n"));
      }
    }
    assertThat(readInChildProcess()).isEqualTo("valid_count=" + recordCount);
  }

  @ParameterizedTest
  @CsvSource({".csv, 30", ".csv, 300", ".jsonl, 30", ".jsonl, 300", ".csv.gz, 30", ".csv.gz, 300"})
  void retainsNoLongRecordOfEachFile(String extension, int fileCount) throws Exception {
    String note = "n".repeat(600_000);
    String content =
        extension.equals(".jsonl")
            ? "{\"id\":1,\"note\":\"" + note + "\"}\n{\"id\":2}\n"
            : "id,note\n1,\"" + note + "\"\n2,\n";
    Path original = writeFile(directory.resolve("_original" + extension), content);
    for (int index = 0; index < fileCount; index++) {
      Files.copy(original, directory.resolve(index + extension));
    }
    assertThat(readInChildProcess()).isEqualTo("valid_count=" + 2 * fileCount);
  }

  /**
   * The first headers are distinct. The second has another column order, which must be restored.
   */
  @ParameterizedTest
  @CsvSource({".csv, 600, true", ".csv.gz, 300, true", ".csv, 800, false"})
  void retainsNoHeaderOfEachFile(String extension, int fileCount, boolean isCompressible)
      throws Exception {
    Random random = new Random(1);
    for (int index = 0; index < fileCount; index++) {
      String names =
          isCompressible
              ? (",column_" + index).repeat(1_000).substring(1)
              : Stream.generate(() -> "c" + new BigInteger(256, random).toString(32))
                  .limit(1_000)
                  .collect(Collectors.joining(","));
      String cells = ",".repeat(1_000);
      writeFile(
          directory.resolve(index + extension),
          "id,note,%1$s\n1,a%2$s\nnote,id,%1$s\nb,2%2$s\nc,3%2$s\n".formatted(names, cells));
    }
    assertThat(readInChildProcess()).isEqualTo("valid_count=" + 3 * fileCount);
  }

  @Test
  void readsNoHeaderAgainAfterItsRelease() throws Exception {
    String content =
        "-1,title%2$s\nid,note%1$s\n1,a%2$s\n2,b%2$s\n"
            .formatted(",column".repeat(1_000), ",".repeat(1_000));
    for (int index = 0; index < 20; index++) writeFile(directory.resolve(index + ".csv"), content);
    assertThat(readInChildProcess()).isEqualTo("valid_count=40");
  }

  private String readInChildProcess() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                HEAP_OPTION,
                "-XX:ActiveProcessorCount=2",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                RecordCounter.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    try {
      return new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    } finally {
      process.destroyForcibly();
    }
  }

  /** Reads one record of each file in turn, and prints how many were valid. */
  static final class RecordCounter implements RecordConsumer<RecordCounter.Note> {
    record Note(long id, @Nullable String note) {
      Note {
        if (id < 0 && isReaderOpen) throw new IllegalStateException("The title was read again");
        if (id < 0) throw new IllegalArgumentException("id is negative");
      }
    }

    private static boolean isReaderOpen;

    private long validCount;

    public static void main(String[] arguments) throws IOException {
      Source<Note> source =
          new FileSource<>(Path.of(arguments[0]), InputFormat.forRecord(Note.class));
      List<PartitionPosition> positions = source.discoverPartitions(List.of());
      RecordCounter counter = new RecordCounter();
      try (SourceReader<Note> reader = source.openReader(positions, () -> {})) {
        isReaderOpen = true;
        for (boolean isFinished = false; !isFinished; ) {
          isFinished = true;
          for (int partition = 0; partition < positions.size(); partition++) {
            isFinished &= reader.readRecords(partition, 1, counter) == ReadStatus.FINISHED;
          }
        }
      }
      System.out.println("valid_count=" + counter.validCount);
    }

    @Override
    public boolean acceptRecord(long offset, Note record) {
      validCount++;
      return true;
    }

    @Override
    public boolean acceptInvalidRecord(long offset, String detail) {
      throw new IllegalStateException(detail);
    }
  }
}
