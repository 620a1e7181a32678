package dev.weir.connectors.file;

import static dev.weir.connectors.file.SourceDriver.assertRefused;
import static dev.weir.connectors.file.SourceDriver.compressText;
import static dev.weir.connectors.file.SourceDriver.createSource;
import static dev.weir.connectors.file.SourceDriver.readPartitions;
import static dev.weir.connectors.file.SourceDriver.readRemainder;
import static dev.weir.connectors.file.SourceDriver.readWithRestarts;
import static dev.weir.connectors.file.SourceDriver.writeFile;
import static dev.weir.connectors.text.RecordDecoder.MAX_RECORD_BYTES;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.Connectors;
import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.connectors.CheckedExceptions;
import dev.weir.connectors.file.SourceDriver.RecordList;
import dev.weir.connectors.text.TestFormats;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileSourceTest {
  @TempDir Path directory;

  @Test
  void refusesSavedPositionsIfTheHeaderLacksAFieldOfAnUpgrade() throws IOException {
    Path file = Files.writeString(directory.resolve("input.csv"), "id,note\n1,a\n");
    List<PartitionPosition> positions =
        new FileSource<>(file, TestFormats.ID_AND_NOTE).discoverPartitions(List.of());

    SourceDriver.assertRefused(file, positions, "amount");
  }

  /** Only a shell can create a name that is not valid in this JVM's encoding. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesTheRecordWhoseMapperThrows(boolean isError) throws IOException {
    Path file = Files.writeString(directory.resolve("input.csv"), "id,note\n1,a\n2,a\n3,fails\n");
    Source<String> source =
        new FileSource<>(
            file,
            TestFormats.ID_AND_NOTE.mapMessages(
                message -> {
                  if (!message.getValue().contains("fails")) return message.getValue();
                  if (isError) throw new AssertionError();
                  throw new ArithmeticException();
                }));
    RecordList consumer = new RecordList(() -> true);
    try (SourceReader<String> reader =
        source.openReader(source.discoverPartitions(List.of()), () -> {})) {
      assertThatThrownBy(() -> reader.readRecords(0, 10, consumer))
          .isInstanceOf(isError ? AssertionError.class : ArithmeticException.class);
    }
    assertThat(consumer.records).hasSize(2);
    assertThat(consumer.failedOffset).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,note\n1,a\n2,a\n3,fails999\n",
        "id,note\n1,1\n2,2\n3,999\n",
        "{\"id\":1,\"note\":\"a\"}\n{\"id\":2,\"note\":\"a\"}\n{\"id\":3,\"note\":\"999\"}\n"
      })
  void namesTheRecordWhoseMapperThrowsCheckedException(String content) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve(content.startsWith("{") ? "input.jsonl" : "input.csv"), content);
    for (Throwable exception : CheckedExceptions.createExceptions()) {
      Source<String> source =
          new FileSource<>(
              file,
              TestFormats.ID_AND_NOTE.mapMessages(
                  message -> {
                    if (message.getValue().contains("999"))
                      CheckedExceptions.throwUndeclared(exception);
                    return message.getValue();
                  }));
      RecordList consumer = new RecordList(() -> true);
      try (SourceReader<String> reader =
          source.openReader(source.discoverPartitions(List.of()), () -> {})) {
        assertThatThrownBy(() -> reader.readRecords(0, 10, consumer))
            .isInstanceOf(RuntimeException.class)
            .cause()
            .isSameAs(exception);
      }
      assertThat(consumer.records).hasSize(2);
      assertThat(consumer.failedOffset).isEqualTo(2);
    }
  }

  @Test
  void refusesFileNameThatCannotBeDecoded() throws Exception {
    Process process =
        new ProcessBuilder("bash", "-c", "echo id,amount > $'m\\374nchen.csv'")
            .directory(directory.toFile())
            .start();
    assertThat(process.waitFor()).isZero();

    SourceDriver.assertRefused(directory, List.of(), "the encoding of the worker's locale");
  }

  @ParameterizedTest
  @ValueSource(strings = {"README.txt", "a.jsonl"})
  void findsStartPositionsOfSavedFilesDespiteAddedEntry(String addedName) throws IOException {
    writeFile(directory.resolve("b.csv"), "Title\nid,amount\n1,5\n2,6\n");
    writeFile(directory.resolve("c.csv.gz"), "id,amount\n3,7\n4,8\n");
    writeFile(directory.resolve("d.jsonl"), "\ufeff{\"id\":5}\n{\"id\":6}\n");
    Source<String> source = createSource(directory);
    List<PartitionPosition> startPositions = source.discoverPartitions(List.of());
    List<PartitionPosition> savedPositions = new ArrayList<>();
    try (SourceReader<String> reader = source.openReader(startPositions, () -> {})) {
      for (PartitionPosition start : startPositions) {
        reader.readRecords(start.partition(), 1, new RecordList(() -> true));
        savedPositions.add(reader.getPosition(start.partition()));
      }
    }
    writeFile(directory.resolve(addedName), "{\"id\":9}\n");

    assertThat(createSource(directory).findStartPositions(savedPositions))
        .isEqualTo(startPositions);
  }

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
    String extension = (isCsv ? ".csv" : ".jsonl") + (random.nextBoolean() ? ".gz" : "");
    assertThat(readWithRestarts(content, extension, TestFormats.ID_AND_AMOUNT, random))
        .isEqualTo(expectedRecords);
  }

  @Test
  void refusesUnusableInputAtStart() throws IOException {
    assertRefused(directory.resolve("missing"), List.of(), "missing: no such file");
    assertRefused(directory, List.of(), "has no file with the extension .jsonl");
    Path file = Files.writeString(directory.resolve("a.csv"), "id,total\n1,2\n");
    assertRefused(directory, List.of(), "a.csv: the CSV header 'id,total' lacks the column amount");
    Files.writeString(file, "id,amount\n", UTF_16);
    assertRefused(directory, List.of(), "a.csv: the file is encoded as UTF-16");
    Files.move(file, directory.resolve("a.csv.zip"));
    assertRefused(directory, List.of(), "a.csv.zip is not a regular file with the extension");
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

  @Test
  void haltsWhenFinishedFileIsCompletedButNotWhenItIsTouched() throws IOException {
    Path file = Files.writeString(directory.resolve("a.csv"), "id,amount\n1,24");
    Source<String> source = createSource(directory);
    List<PartitionPosition> positions;
    try (SourceReader<String> reader =
        source.openReader(source.discoverPartitions(List.of()), () -> {})) {
      reader.readRecords(0, 2, new RecordList(() -> true));
      positions = List.of(reader.getPosition(0));
    }
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    source.checkFinishedPartitions(positions);
    Files.writeString(file, "690\n", APPEND);
    assertThatThrownBy(() -> source.checkFinishedPartitions(positions))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("a.csv has changed since the job started: it has 18 bytes, not 14");
  }

  @Test
  void readsNestedCompressedAndEmptyFilesInPathOrder() throws IOException {
    Path nested = Files.createDirectories(directory.resolve("a/day=1"));
    Files.writeString(directory.resolve("a.ndjson"), "{\"id\":1}\n");
    Files.writeString(nested.resolve("part-0.json"), "\n{\"id\":2}\n{\n");
    Files.writeString(nested.resolve("part-1.csv"), "");
    Files.writeString(nested.resolve("part-2.csv.gz"), "");
    Files.write(nested.resolve("part-3.csv.gz"), compressText("\ufeff\r\n"));
    Path members = Files.write(directory.resolve("b.TSV.GZ"), compressText("id\tamount\n3\t"));
    Files.write(members, compressText("4\n5\t6.0\n"), APPEND);
    Files.writeString(Files.createDirectory(nested.resolve("_temporary")).resolve("x.txt"), "x");
    assertThat(readPartitions(directory))
        .containsExactly(
            List.of("0:1/-"),
            List.of("0:2/-", "1:invalid"),
            List.of(),
            List.of(),
            List.of(),
            List.of("0:3/4", "1:5/6"));
    List<PartitionPosition> positions = createSource(directory).discoverPartitions(List.of());
    Files.move(nested.resolve("part-0.json"), directory.resolve("part-0.json"));
    assertRefused(directory, positions, "a/day=1/part-0.json was removed or renamed");
    Files.createSymbolicLink(directory.resolve("latest"), nested);
    assertRefused(directory, List.of(), "day=1 is reached twice");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[{\"id\":1}]", "[\n{\"id\":1}\n]", "{\"rows\":[\n{\"id\":1}\n]}"})
  void refusesJsonDocument(String content) throws IOException {
    Files.writeString(directory.resolve("a.json"), content);
    assertRefused(directory, List.of(), "a.json: the first line is not one whole JSON object");
  }

  @Test
  void refusesEachTruncationAndDamagedMemberOfGzipFile() throws IOException {
    byte[] member = compressText("{\"id\":1}\n");
    Path file = directory.resolve("a.jsonl.gz");
    for (int length = 1; length < member.length; length++) {
      Files.write(Files.write(file, member), Arrays.copyOf(member, length), APPEND);
      assertRefused(directory, List.of(), "a.jsonl.gz is not a complete gzip file");
    }
    member[member.length - 5] ^= 1;
    Files.write(file, member);
    assertRefused(directory, List.of(), "a.jsonl.gz is not a complete gzip file");
  }

  @Test
  void refusesTooManyGzipFilesForOneReader() throws IOException {
    Files.write(directory.resolve("a.jsonl.gz"), compressText("{\"id\":1}\n"));
    Source<String> source = createSource(directory);
    List<PartitionPosition> positions =
        Collections.nCopies(1025, source.discoverPartitions(List.of()).getFirst());
    assertThatThrownBy(() -> source.openReader(positions, () -> {}))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("the limit is 1024. Raise --parallelism");
  }

  /** The buffers of 40 such files exceed the budget, so most are released after each read. */
  @Test
  void readsManyFilesInTurnWithNoGapOrRepeat() throws IOException {
    int fileCount = 40;
    StringBuilder content = new StringBuilder("id,amount\n");
    List<String> expectedRecords = new ArrayList<>();
    for (int offset = 0; offset < 20; offset++) {
      boolean isUnclosed = offset % 9 == 3;
      content.append(offset + (isUnclosed ? ",\"7" : ",7") + " ".repeat(offset * 2000) + "\n");
      expectedRecords.add(offset + ":" + (isUnclosed ? "invalid" : offset + "/7"));
    }
    for (int index = 0; index < fileCount; index++) {
      writeFile(directory.resolve(index + (index % 2 == 0 ? ".csv" : ".csv.gz")), content);
    }
    Source<String> source = createSource(directory);
    List<RecordList> consumers =
        Stream.generate(() -> new RecordList(() -> true)).limit(fileCount).toList();
    try (SourceReader<String> reader =
        source.openReader(source.discoverPartitions(List.of()), () -> {})) {
      for (int step = 0; step < 21 * fileCount; step++) {
        reader.readRecords(step % fileCount, 1, consumers.get(step % fileCount));
      }
    }
    assertThat(consumers).allSatisfy(each -> assertThat(each.records).isEqualTo(expectedRecords));
  }
}
