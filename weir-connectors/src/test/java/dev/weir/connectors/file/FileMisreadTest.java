package dev.weir.connectors.file;

import static dev.weir.connectors.file.SourceDriver.assertRefused;
import static dev.weir.connectors.file.SourceDriver.createSource;
import static dev.weir.connectors.file.SourceDriver.readPartitions;
import static dev.weir.connectors.file.SourceDriver.writeFile;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.Connectors;
import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.connectors.file.SourceDriver.RecordList;
import dev.weir.connectors.text.TestFormats;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files whose records could be dropped, merged, repeated or cut short. */
class FileMisreadTest {
  @TempDir Path directory;

  record Text(String text) {}

  record Entry(String key, String value) {}

  record Cells(String first, @Nullable String second, @Nullable Long third) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "row,\"Site\n(internal)\",id,amount\n1,mill,3,4\n",
        "id;amount;\"Site\r\n(internal)\"\n3;4;mill\n",
        "\"Export\nid,amount,note\n3,4,\"mill\"\n",
        "\"a\nb\",id,amount\nid,amount,\"a\nb\"\n3,4,mill\n"
      })
  void findsHeaderWithQuotedLineBreak(String content) throws IOException {
    assertThat(readPartitions(writeFile(directory.resolve("a.csv"), content)).getFirst())
        .containsExactly("0:3/4");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id,kind,text~1,note,a~2,text,b~3,note,c      | a b c
          id,kind,text~1,note,text~2,TEXT,text~3,x,c   | text text c
          text~a~Text~c                                | a Text c
          ,text~0,a~text,~b,1~,text~2,c                | a b c
          id,kind,text~1,note,a~text,ID,kind~b,2,note  | a b
          """)
  void takesOneNameAloneForData(String lines, String expectedTexts) throws IOException {
    assertThat(readRecords(Text.class, "a.csv", lines.replace('~', '\n')))
        .map(Text::text)
        .containsExactly(expectedTexts.split(" "));
  }

  @Test
  void refusesRowsBelowIncompleteFirstHeader() throws IOException {
    writeFile(directory.resolve("a.csv"), "id,note\n1,x\nid,note,amount\n2,x,3\n");
    assertRefused(directory, List.of(), "the CSV header 'id,note' lacks one of the columns");
    writeFile(directory.resolve("a.csv"), "Amount,,\nJanuary,,\nid,note,amount\n2,x,3\n");
    assertThat(readPartitions(directory).getFirst()).containsExactly("0:2/3");
  }

  @Test
  void skipsCommentsThatListTheColumns() throws IOException {
    writeFile(directory.resolve("a.csv"), "# columns: id, amount\n# January\nid,amount\n2,3\n");
    assertThat(readPartitions(directory).getFirst()).containsExactly("0:2/3");
  }

  @Test
  void refusesHeaderQuoteThatCouldMergeRows() throws IOException {
    String merged = "key\tvalue\t\"note\n1\t2\tpipe 12\"\n3\t4\tx\n";
    assertThatThrownBy(() -> readRecords(Entry.class, "a.tsv", merged))
        .hasMessageContaining("from byte 0 to byte 29 are one record if quotes enclose cells");
    assertThatThrownBy(() -> readRecords(Entry.class, "c.tsv", merged.replace("key", "\"key\"")))
        .hasMessageContaining("are one record if quotes enclose cells");
    assertThat(readRecords(Entry.class, "b.tsv", "key\t\"a\nb\"\tvalue\n1\tx\t2\n"))
        .containsExactly(new Entry("1", "2"));
  }

  @Test
  void refusesRowsBelowIncompleteHeaderWithLineBreak() throws IOException {
    writeFile(directory.resolve("a.csv"), "id,\"a\nb\"\n1,x\nid,note,amount\n2,x,3\n");
    assertRefused(directory, List.of(), "lacks one of the columns");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.csv", "a.csv.gz"})
  void refusesRecordWithLineBreakAboveHeader(String fileName) throws IOException {
    String export = "id,note,amount\n2,x,3\n";
    writeFile(directory.resolve(fileName), "1,\"a\r\n\nb\",4\n" + export);
    assertRefused(directory, List.of(), "above the CSV header is a valid record");
    writeFile(directory.resolve(fileName), "\"Export\nJanuary\",,\n" + export);
    assertThat(readPartitions(directory).getFirst()).containsExactly("0:2/3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,2,\"Doe, J\"amount,id,note",
        "1,2,\"Doe\"\ufeff\"amount\",\"id\",\"note\"",
        "1,2,\"Doamount,id,note",
        "1,2,\"Doe\"price,id,note",
        "1,2,\"Doe\"price,id,comment",
        "1,2,\"Doe\"paid,id,comment,extra",
        "1,2,\"Doe\"\ufeff\"price\",\"id\",\"comment\"",
        "1,\"2\"x,Doeamount,id,note",
        "1,2,\"Doprice,id,comment",
        "1,2,\"Doe, Jo\"price,id,\"name, first\"",
        "1,2,\"Doe\"id,comment,price",
        "amount,id,\"no\"te",
        "amount,id,\"note"
      })
  void haltsAtHeaderInLineWithMalformedQuoting(String line) throws IOException {
    writeFile(directory.resolve("a.csv"), "id,amount,note\n" + line + "\n4,3,x\n");
    assertThatThrownBy(() -> readPartitions(directory))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("a second CSV header may have been appended");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,xText,id", "1,\"x, y\"text,id", "1,\"x\"\"text\",\"id\""})
  void haltsAtAppendedHeaderThatStartsWithOnlyField(String line) {
    assertThatThrownBy(() -> readRecords(Text.class, "a.csv", "id,text\n" + line + "\ny,2\n"))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("a second CSV header may have been appended");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,2,\"id",
        "1,2,\"form \"B\" too, ID, photo\"",
        "1,\"Smith, Bob\" Jr,ID",
        "1,2,\"the \"id\", and the \"amount\" differ\"",
        "Smith,David,2,x",
        "1,2,xid,amount,note"
      })
  void resumesWithOptionThatRejectsLineWithFieldName(String line) throws IOException {
    writeFile(directory.resolve("a.csv"), "id,amount,note\n" + line + "\n3,4,x\n");
    PartitionPosition start = createSource(directory).discoverPartitions(List.of()).getFirst();
    assertThatThrownBy(() -> SourceDriver.readRemainder(createSourceWithFlags(Map.of()), start))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContainingAll("at byte 15", "--on-appended-header reject");
    Source<String> source = createSourceWithFlags(Map.of("on-appended-header", "reject"));
    assertThat(SourceDriver.readRemainder(source, start)).containsExactly("0:invalid", "1:3/4");
  }

  private Source<String> createSourceWithFlags(Map<String, String> flags) {
    return new FileConnectorFactory()
        .createSource(directory.toString(), TestFormats.ID_AND_AMOUNT, new JobArguments(flags));
  }

  @ParameterizedTest
  @CsvSource({"a.csv, '1,%s'", "a.csv.gz, '1,\"%s\"'", "a.csv.gz, '1,\"%s\nb\"'"})
  void haltsAtHeaderThatIsAppendedToOversizedRecord(String fileName, String recordTemplate)
      throws IOException {
    String record = recordTemplate.formatted("x".repeat(2 << 20));
    writeFile(directory.resolve(fileName), "id,amount\n" + record + "amount,key\n4,3\n");
    assertThatThrownBy(() -> readPartitions(directory))
        .hasMessageContaining("a second CSV header may have been appended");
  }

  @Test
  void matchesNamesWhateverTheirSpacesAndUnderscores() throws IOException {
    assertThat(readRecords(Entry.class, "a.csv", "K_ey,Val ue\n1,2\n_value,KEY\n4,3\n"))
        .containsExactly(new Entry("1", "2"), new Entry("3", "4"));
    assertThatThrownBy(() -> readRecords(Entry.class, "b.csv", "key,value,K ey\n"))
        .hasMessageContaining("repeats the field key");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,value,note\n1,2,\"a\nb\"value,key,note\n4,3,x\n",
        "key,value,note\n1,2,\"a\nb\"\ufeff\"value\",\"key\",\"note\"\n4,3,x\n",
        "key,value,note\n1,2,\"a\n b\"value,key,note\n4,3,x\n",
        "key,value,note\n1,2,\"a\nb\" value,key,note\n4,3,x\n",
        "key,value\n1,\"a\n b\"value,key\n4,3\n",
        "key,value\n1,\"a\nb\"value,key\n4,3\n",
        "key,value\n1,\"a\nb\"key,value\n3,4\n"
      })
  void haltsAtHeaderThatFollowsMultilineCell(String content) throws IOException {
    Source<String> source =
        new FileSource<>(
            writeFile(directory.resolve("a.csv"), content),
            InputFormat.forRecord(Entry.class).mapMessages(message -> message.getValue().key()));
    assertThatThrownBy(
            () ->
                SourceDriver.readRemainder(source, source.discoverPartitions(List.of()).getFirst()))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("a second CSV header may have been appended");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "devalue",
        "net value",
        "12\" value",
        "a \"value\"",
        "\"a\"\"value\"",
        "(0 rows)value"
      })
  void haltsAtRecordThatEndsWithTheColumnNamesUnlessDeclaredData(String cell) throws IOException {
    assertThat(readAfterHalt("key,value\n" + cell + ",key\n")).hasSize(1);
  }

  /** Expects a halt, and returns the records once the lines are declared data. */
  private List<Entry> readAfterHalt(String content) throws IOException {
    assertThatThrownBy(() -> readRecords(Entry.class, "a.csv", content))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("If the line is data, resume with --on-appended-header reject");
    return readRecords(
        new FileSource<>(
            directory.resolve("a.csv"),
            InputFormat.forRecord(Entry.class),
            /* rejectsAppendedHeaders= */ true));
  }

  @ParameterizedTest
  @ValueSource(strings = {"(0 rows)value", "devalue"})
  void readsQuotedFirstCellThatEndsWithAnotherName(String cell) throws IOException {
    assertThat(readRecords(Entry.class, "a.csv", "key,value,note\n\"" + cell + "\",key,note\n"))
        .containsExactly(new Entry(cell, "key"));
  }

  @Test
  void haltsAtReorderedHeaderAfterFooterThatIsNoValidRecord() throws IOException {
    writeFile(directory.resolve("a.csv"), "id,amount\n(0 rows)amount,id\n4,3\n");
    assertThatThrownBy(() -> readPartitions(directory))
        .hasMessageContaining("a second CSV header may have been appended");
  }

  record Contact(String id, String name, String channel, String email) {}

  record Identifier(String id) {}

  @ParameterizedTest
  @ValueSource(strings = {"Bob,2id, full_name", "Bob, 2id,full_name", "Bob, \"2\" id,full_name"})
  void haltsAtAppendedHeaderWithSpaceAfterSeparator(String line) {
    assertThatThrownBy(() -> readRecords(Identifier.class, "a.csv", "name,id\n" + line + "\n"))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("second CSV header");
  }

  @ParameterizedTest
  @ValueSource(strings = {"B,20,xid,store,sales_2026", "\"B\",\"x\",20\"id\",\"2026\",\"store\""})
  void haltsAtAppendedHeaderWithDigitsInNewName(String line) {
    assertThatThrownBy(
            () -> readRecords(Identifier.class, "a.csv", "store,sales_2025,id\n" + line + "\n"))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("second CSV header");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id,name,status,channel,email | 2,"Robert \\"Bob\\" Roe",paid,email,b@x | false | invalid
          id,email,name,status,channel | 2,b@x,"Robert \\"Bob\\" Roe",paid,email | false | invalid
          name,id                      | David,                                  | true  | invalid
          name\tid                     | Billy the "Kid"\t2                      | true  | 2
          name\tid                     | Billy the "Kid"\tbilly                  | true  | billy
          """)
  void continuesAfterWordThatEndsWithFieldName(
      String header, String line, boolean readsOnlyId, String expected) throws IOException {
    Source<String> source =
        new FileSource<>(
            writeFile(directory.resolve("a.csv"), header + "\n" + line + "\n"),
            readsOnlyId
                ? InputFormat.forRecord(Identifier.class)
                    .mapMessages(message -> message.getValue().id())
                : InputFormat.forRecord(Contact.class)
                    .mapMessages(message -> message.getValue().id()));
    assertThat(SourceDriver.readRemainder(source, source.discoverPartitions(List.of()).getFirst()))
        .containsExactly("0:" + expected);
  }

  @Test
  void readsCellThatEndsWithItsColumnName() throws IOException {
    assertThat(readAfterHalt("key,value\nmonkey,value\n"))
        .containsExactly(new Entry("monkey", "value"));
    assertThat(readRecords(Entry.class, "c.csv", "key,value\nmonkey,banana\n"))
        .containsExactly(new Entry("monkey", "banana"));
    assertThat(readRecords(Text.class, "b.csv", "text,\ncontext,\n12\" text,\n")).hasSize(2);
  }

  @Test
  void haltsAtOnlyFieldsNameInTheOtherOfTwoColumns() throws IOException {
    assertThatThrownBy(() -> readRecords(Text.class, "a.csv", "text,a\nx,1\nb,text\n2,y\n"))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("could also be a second CSV header");
    assertThat(readRecords(Text.class, "b.csv", "text,a\ntext,1\na,2\ntext,text\n"))
        .map(Text::text)
        .containsExactly("text", "a", "text");
  }

  @Test
  void haltsAtQuotesThatCouldMergeRowsOfOneColumn() throws IOException {
    String content = "text\n\"a\nb\"\n";
    assertThatThrownBy(() -> readRecords(Text.class, "a.tsv", content))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("are one record if quotes enclose cells");
    assertThat(readRecords(Text.class, "a.csv", content)).containsExactly(new Text("a\nb"));
  }

  @Test
  void ignoresTabAfterValueInTsvFileOfOneColumn() throws IOException {
    assertThat(readRecords(Text.class, "a.tsv", "text\nAnn\t\n")).containsExactly(new Text("Ann"));
  }

  @Test
  void splitsTsvFileOfOneColumnOnlyAtTabs() throws IOException {
    Source<String> source =
        new FileSource<>(
            writeFile(directory.resolve("a.tsv"), "text\nSmith, Ann\na\tb\n"),
            InputFormat.forRecord(Text.class).mapMessages(message -> message.getValue().text()));
    assertThat(SourceDriver.readRemainder(source, source.discoverPartitions(List.of()).getFirst()))
        .containsExactly("0:Smith, Ann", "1:invalid");
  }

  @Test
  void splitsAtTabBesideOnlyName() throws IOException {
    assertThat(readRecords(Text.class, "a.tsv", "\ttext\n0\tnight\n"))
        .containsExactly(new Text("night"));
  }

  @Test
  void haltsAtValidRecordThatNamesEveryField() {
    assertThatThrownBy(() -> readRecords(Entry.class, "a.csv", "a,b,key,value\nkey,value,1,2\n"))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("is a valid record, but could also be a second CSV header");
  }

  @Test
  void acceptsRenamedUnknownColumnInLineThatIsNoRecord() throws IOException {
    Path file = writeFile(directory.resolve("a.csv"), "id,amount,a\n1,2,x\nb,amount,id\nx,4,3\n");
    assertThat(readPartitions(file).getFirst()).containsExactly("0:1/2", "1:3/4");
  }

  @ParameterizedTest
  @ValueSource(chars = {'\t', '|'})
  void haltsAtQuotesThatCouldMergeRows(char separator) throws IOException {
    String header = "key,note,value\n";
    String merged = header + "1,\"Old Mill,100\n2,ada,100\n3,Records 12\",7\n";
    assertThatThrownBy(() -> readRecords(Entry.class, "a.tsv", merged.replace(',', separator)))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("from byte 15 to byte 57 are one record if quotes enclose cells");
    String quoted = header + "1,\"Old\nMill\",100\n";
    assertThat(readRecords(Entry.class, "b.tsv", quoted.replace(',', separator)))
        .containsExactly(new Entry("1", "100"));
  }

  @Test
  void keepsQuotedWhiteSpaceOfStringsOnly() throws IOException {
    assertThat(
            readRecords(
                Cells.class, "a.csv", "first,second,third\n\" \",\"\n\",\" \"\n a ,  ,\"\"\n"))
        .containsExactly(new Cells(" ", "\n", null), new Cells("a", null, null));
  }

  @Test
  void refusesFileThatIsReachedTwice() throws IOException {
    Path file = writeFile(directory.resolve("a.csv"), "id,amount\n1,2\n");
    Files.createSymbolicLink(directory.resolve("latest.csv"), file);
    assertRefused(directory, List.of(), "latest.csv are one file");
  }

  @Test
  void refusesUnterminatedLineOnlyWhileFileIsBeingWritten() throws IOException {
    Path file = directory.resolve("a.csv");
    try (OutputStream writer = Files.newOutputStream(file)) {
      writer.write("id,amount\n1,24".getBytes(UTF_8));
      assertRefused(file, List.of(), "process " + ProcessHandle.current().pid() + " has it open");
      writer.write("690".getBytes(UTF_8));
    }
    try (InputStream _ = Files.newInputStream(file)) {
      assertThat(readPartitions(file).getFirst()).containsExactly("0:1/24690");
    }
  }

  /** The saved position gets the other file's times, as if both were written in one clock tick. */
  @Test
  void refusesOtherFileWithEqualSizeAndTimes() throws IOException {
    Path first =
        writeFile(
            Files.createDirectory(directory.resolve("north")).resolve("a.csv"), "id,amount\n1,2\n");
    Path second =
        writeFile(
            Files.createDirectory(directory.resolve("south")).resolve("a.csv"), "id,amount\n3,4\n");
    FileFingerprint.Attributes firstAttributes = FileFingerprint.Attributes.readAttributes(first);
    FileFingerprint.Attributes secondAttributes = FileFingerprint.Attributes.readAttributes(second);
    String details =
        createSource(first)
            .discoverPartitions(List.of())
            .getFirst()
            .details()
            .replace(
                firstAttributes.modificationNanos() + " " + firstAttributes.changeNanos(),
                secondAttributes.modificationNanos() + " " + secondAttributes.changeNanos());
    assertRefused(second, List.of(new PartitionPosition(0, 0, false, details)), "its CRC32C is");
  }

  @Test
  void readsParentOfLinkTarget() throws IOException {
    Files.createSymbolicLink(
        directory.resolve("current"), Files.createDirectories(directory.resolve("2027/january")));
    writeFile(directory.resolve("2027/a.csv.gz"), "id,amount\n1,2\n");
    writeFile(directory.resolve("a.csv.gz"), "id,amount\n3,4\n");
    JobArguments arguments =
        new JobArguments(
            Map.of("input", "current/../a.csv.gz"), directory, JobArguments::readLocalFile);
    Source<String> source = Connectors.createSource(arguments, "input", TestFormats.ID_AND_AMOUNT);
    assertThat(SourceDriver.readRemainder(source, source.discoverPartitions(List.of()).getFirst()))
        .containsExactly("0:1/2");
    assertThat(Connectors.readTable(arguments, "input", TestFormats.ID_AND_AMOUNT))
        .contains(List.of("1/2"));
  }

  @Test
  void resumesWithOutputBelowInput() throws IOException {
    writeFile(directory.resolve("a.csv"), "id,amount\n1,2\n");
    List<PartitionPosition> positions = createSource(directory).discoverPartitions(List.of());
    Path checkpoint = Files.createDirectories(directory.resolve("out/checkpoint-000000000001"));
    writeFile(checkpoint.resolve("commit.json"), "{}");
    assertRefused(directory, positions, "commit.json was added");
    Files.createDirectory(directory.resolve("out/_commits-v1"));
    assertThat(createSource(directory).discoverPartitions(positions)).isEqualTo(positions);
  }

  @Test
  void probesOnlySavedFiles() throws IOException {
    Path file = writeFile(directory.resolve("a.csv"), "id,amount\n1,2\n");
    List<PartitionPosition> positions = createSource(directory).discoverPartitions(List.of());
    writeFile(directory.resolve("b.csv"), "id,amount\n3,4\n");
    createSource(directory).checkReachable(positions);
    Files.delete(file);
    assertThatThrownBy(() -> createSource(directory).checkReachable(positions))
        .hasMessageContaining("a.csv");
  }

  @Test
  void haltsAtFinishedFileThatVersion1Misread() throws IOException {
    Path file = writeFile(directory.resolve("a.csv"), "id,amount\namount,id\n2,1\n");
    String details =
        "file/1 %1$d %1$d 0 0 %2$d a.csv"
            .formatted(Files.size(file), FileFingerprint.computeFingerprint(file).checksum());
    List<PartitionPosition> positions = List.of(new PartitionPosition(0, 2, true, details));
    assertThatThrownBy(() -> createSource(directory).checkFinishedPartitions(positions))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("an earlier release misread the record at byte 20");
  }

  /** Each file has 20 MiB between the start of its second record and what decides about it. */
  @ParameterizedTest
  @CsvSource({"a.csv, 3\"", "a.csv.gz, 3\"", "a.csv, 3", "a.csv.gz, 3"})
  void returnsDuringSearchForDistantRecord(String fileName, String recordStart) throws Exception {
    String filler = recordStart.length() == 1 ? " ".repeat(20 << 20) : "\n".repeat(20 << 20);
    String content =
        "id,amount\n1,2\n" + recordStart.replace("\"", ",\"") + filler + "\namount,id\n6,5\n";
    Source<String> source =
        new FileSource<>(
            writeFile(directory.resolve(fileName), content), TestFormats.ID_AND_AMOUNT);
    Semaphore notifications = new Semaphore(0);
    int[] offerCount = {0};
    RecordList consumer = new RecordList(() -> offerCount[0]++ % 2 == 0);
    List<PartitionPosition> waitingPositions = new ArrayList<>();
    try (SourceReader<String> reader =
        source.openReader(source.discoverPartitions(List.of()), notifications::release)) {
      for (ReadStatus status = null; status != ReadStatus.FINISHED; ) {
        status = reader.readRecords(0, 100, consumer);
        if (status != ReadStatus.FETCHING) continue;
        waitingPositions.add(reader.getPosition(0));
        notifications.acquire();
      }
    }
    assertThat(consumer.records).containsExactly("0:1/2", "1:invalid", "2:5/6");
    assertThat(waitingPositions.getFirst().offset()).isEqualTo(1);
    RecordList remainder = new RecordList(() -> true);
    try (SourceReader<String> reader =
        source.openReader(waitingPositions.subList(0, 1), notifications::release)) {
      for (ReadStatus status = null; status != ReadStatus.FINISHED; ) {
        status = reader.readRecords(0, 100, remainder);
        if (status == ReadStatus.FETCHING) notifications.acquire();
      }
    }
    assertThat(remainder.records).containsExactly("1:invalid", "2:5/6");
  }

  private <T extends Record> List<T> readRecords(Class<T> type, String fileName, String content)
      throws IOException {
    return readRecords(
        new FileSource<>(
            writeFile(directory.resolve(fileName), content), InputFormat.forRecord(type)));
  }

  private static <T> List<T> readRecords(Source<T> source) throws IOException {
    List<T> records = new ArrayList<>();
    try (SourceReader<T> reader =
        source.openReader(source.discoverPartitions(List.of()), () -> {})) {
      reader.readRecords(
          0,
          100,
          new RecordConsumer<>() {
            @Override
            public boolean acceptRecord(long offset, T record) {
              return records.add(record);
            }

            @Override
            public boolean acceptInvalidRecord(long offset, String detail) {
              throw new AssertionError("Invalid record at offset=" + offset + ": " + detail);
            }
          });
    }
    return records;
  }
}
