package dev.weir.connectors.file;

import static dev.weir.connectors.text.RecordDecoder.MAX_RECORD_BYTES;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.Connectors;
import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.connectors.text.TestFormats;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSourceTest {
  @TempDir Path directory;

  @Test
  void numbersPartitionsInFileNameOrder() throws IOException {
    Files.writeString(directory.resolve("b c.CSV"), "Title\namount;id\n\n5;2\n;\n6;3");
    Files.writeString(directory.resolve("a.jsonl"), "\ufeff\n{\"id\":1}\r\n \t\r\n{?\r\n");
    Files.writeString(directory.resolve("c.jsonl"), "");
    Files.writeString(directory.resolve("d.csv"), "id\tamount\n \n\t\n");
    Files.writeString(directory.resolve("_SUCCESS"), "x");
    Files.createDirectory(directory.resolve(".cache"));
    assertThat(readPartitions(directory))
        .containsExactly(
            List.of("0:1/-", "1:invalid"),
            List.of("0:2/5", "1:invalid", "2:3/6"),
            List.of(),
            List.of("0:invalid"));
  }

  @Test
  void resolvesOneFileAgainstWorkingDirectory() throws IOException {
    Files.writeString(directory.resolve("a.jsonl"), "{\"id\":1}");
    JobArguments arguments =
        new JobArguments(
            Map.of("input", "a.jsonl", "bounded", "true"), directory, JobArguments::readLocalFile);
    Source<String> source = Connectors.createSource(arguments, "input", TestFormats.ID_AND_AMOUNT);
    arguments.checkAllFlagsRead();
    assertThat(source.isBounded()).isTrue();
    assertThat(readRemainder(source, source.discoverPartitions(List.of()).getFirst()))
        .containsExactly("0:1/-");
  }

  @Test
  void rejectsOnlyOversizedLines() throws IOException {
    String longestLine = "{\"id\":1}" + " ".repeat(MAX_RECORD_BYTES - 8);
    String oversizedLine = longestLine.repeat(5);
    Files.writeString(
        directory.resolve("a.jsonl"),
        String.join(
            "\n", longestLine, longestLine + " ", oversizedLine, "{\"id\":2}", oversizedLine));
    assertThat(readPartitions(directory).getFirst())
        .containsExactly("0:1/-", "1:invalid", "2:invalid", "3:2/-", "4:invalid");
  }

  @Property(tries = 30, seed = "1")
  void resumesAtAnyPositionWithNoGapOrRepeat(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    boolean isCsv = random.nextBoolean();
    StringBuilder content = new StringBuilder(isCsv ? "id,amount\n" : "");
    List<String> expectedRecords = new ArrayList<>();
    for (int offset = 0, count = random.nextInt(3000); offset < count; offset++) {
      boolean isValid = random.nextInt(10) > 0;
      content.append(
          !isValid ? "?" : isCsv ? offset + ",7" : "{\"id\":" + offset + ",\"amount\":7}");
      content.append(" ".repeat(random.nextInt(200) == 0 ? random.nextInt(200_000) : 0));
      content.append(List.of("\n", "\r", "\r\n", "\n \n").get(random.nextInt(4)));
      expectedRecords.add(offset + ":" + (isValid ? offset + "/7" : "invalid"));
    }
    Path file =
        Files.writeString(Files.createTempFile("input", isCsv ? ".csv" : ".jsonl"), content);
    try {
      Source<String> source = createSource(file);
      List<PartitionPosition> positions = source.discoverPartitions(List.of());
      RecordList consumer = new RecordList(() -> random.nextInt(20) > 0);
      while (!positions.getFirst().isFinished()) {
        try (SourceReader<String> reader =
            source.openReader(source.discoverPartitions(positions), () -> {})) {
          for (int readCount = random.nextInt(40); readCount > 0; readCount--) {
            reader.readRecords(0, 1 + random.nextInt(50), consumer);
          }
          positions = List.of(reader.getPosition(0));
          assertThat(positions.getFirst().offset()).isEqualTo(consumer.records.size());
        }
      }
      assertThat(consumer.records).isEqualTo(expectedRecords);
    } finally {
      Files.delete(file);
    }
  }

  @Test
  void refusesUnusableInputAtStart() throws IOException {
    assertRefused(directory.resolve("missing"), List.of(), "missing: no such file");
    assertRefused(directory, List.of(), "has no .jsonl or .csv file");
    Path file = Files.writeString(directory.resolve("a.csv"), "id,total\n1,2\n");
    assertRefused(directory, List.of(), "a.csv: the CSV header 'id,total' lacks the column amount");
    Files.writeString(file, "id,amount\n", UTF_16);
    assertRefused(directory, List.of(), "a.csv: the file is encoded as UTF-16");
    Files.move(file, directory.resolve("a.csv.gz"));
    assertRefused(directory, List.of(), "a.csv.gz is not a regular file with the extension");
  }

  @Test
  void refusesChangedFileSetAtResume() throws IOException {
    Files.writeString(directory.resolve("a.jsonl"), "{\"id\":1}\n");
    Path file = Files.writeString(directory.resolve("b.jsonl"), "{\"id\":2}\n");
    List<PartitionPosition> positions = createSource(directory).discoverPartitions(List.of());
    Files.copy(file, directory.resolve("c.jsonl"));
    assertRefused(directory, positions, "c.jsonl was added");
    Files.delete(file);
    assertRefused(directory, positions, "b.jsonl was removed or renamed");
    assertRefused(
        directory, List.of(new PartitionPosition(0, 0, false, "kafka")), "another kind of input");
  }

  @Test
  void refusesChangedContentAtResumeButAcceptsRewrittenCopy() throws IOException {
    Path file = Files.writeString(directory.resolve("a.jsonl"), "{\"id\":1}\n{\"id\":2}\n");
    FileTime originalTime = Files.getLastModifiedTime(file);
    Source<String> source = createSource(directory);
    List<PartitionPosition> positions;
    try (SourceReader<String> reader =
        source.openReader(source.discoverPartitions(List.of()), () -> {})) {
      reader.readRecords(0, 1, new RecordList(() -> true));
      positions = List.of(reader.getPosition(0));
    }
    for (String content : List.of("{\"id\":9}\n{\"id\":2}\n", "{\"id\":1}\n{\"id\":9}\n")) {
      Files.setLastModifiedTime(Files.writeString(file, content), originalTime);
      assertRefused(directory, positions, "a.jsonl has changed since the job started: its CRC32C");
      assertThatThrownBy(() -> source.openReader(positions, () -> {}))
          .isInstanceOf(JobHaltedException.class);
    }
    Files.writeString(file, "\n", APPEND);
    assertRefused(directory, positions, "it has 19 bytes, not 18");
    Files.writeString(file, "{\"id\":1}\n{\"id\":2}\n");
    assertThat(source.discoverPartitions(positions)).isEqualTo(positions);
    assertThat(readRemainder(source, positions.getFirst())).containsExactly("1:2/-");
  }

  @Test
  void haltsBeforeReturningRecordOfChangedFile() throws IOException {
    Path file = Files.writeString(directory.resolve("a.jsonl"), "{\"id\":1}\n".repeat(100_000));
    Source<String> source = createSource(directory);
    RecordList consumer = new RecordList(() -> true);
    try (SourceReader<String> reader =
        source.openReader(source.discoverPartitions(List.of()), () -> {})) {
      reader.readRecords(0, 10, consumer);
      Files.writeString(file, "{\"id\":2}\n".repeat(100_000));
      assertThatThrownBy(() -> reader.readRecords(0, 100_000, consumer))
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContaining("a.jsonl changed while it was being read");
    }
    assertThat(consumer.records).allMatch(record -> record.endsWith(":1/-"));
  }

  private static void assertRefused(
      Path input, List<PartitionPosition> positions, String expectedMessage) {
    assertThatThrownBy(() -> createSource(input).discoverPartitions(positions))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static Source<String> createSource(Path input) {
    return new FileSource<>(input, TestFormats.ID_AND_AMOUNT);
  }

  private static List<List<String>> readPartitions(Path input) throws IOException {
    Source<String> source = createSource(input);
    List<List<String>> partitions = new ArrayList<>();
    for (PartitionPosition position : source.discoverPartitions(List.of())) {
      partitions.add(readRemainder(source, position));
    }
    return partitions;
  }

  private static List<String> readRemainder(Source<String> source, PartitionPosition position)
      throws IOException {
    RecordList consumer = new RecordList(() -> true);
    try (SourceReader<String> reader = source.openReader(List.of(position), () -> {})) {
      assertThat(reader.readRecords(position.partition(), 1000, consumer))
          .isEqualTo(ReadStatus.FINISHED);
    }
    return consumer.records;
  }

  private static final class RecordList implements RecordConsumer<String> {
    final List<String> records = new ArrayList<>();
    private final BooleanSupplier hasCapacity;

    RecordList(BooleanSupplier hasCapacity) {
      this.hasCapacity = hasCapacity;
    }

    @Override
    public boolean acceptRecord(long offset, String record) {
      return hasCapacity.getAsBoolean() && records.add(offset + ":" + record);
    }

    @Override
    public boolean acceptInvalidRecord(long offset, String detail) {
      return acceptRecord(offset, "invalid");
    }
  }
}
