package dev.weir.tools.io;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.csv.CSVFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each record is identified by its {@code meter_id}. */
class FileInputTest {
  private static final String HEADER = "meter_id,feeder_id,timestamp,received_at,energy_milliwh";
  private static final long INVALID = Reading.ABSENT;

  @TempDir Path directory;

  @Test
  void numbersEveryKindOfFileByRelativePath() throws IOException {
    writeFile("a-b.NDJSON", "{\"meter_id\":1}");
    writeFile("a.json", "{\"meter_id\":2}");
    writeFile("a/day=1/0.csv", "");
    writeFile("a/day=1/1.tsv", (HEADER + "\n3,,,,\n,,,,\n \n").replace(',', '\t'));
    writeFile("a/_temporary/0.csv", HEADER + "\n9,,,,");
    writeFile("a/.0.csv.crc", "checksum");
    writeFile("c.jsonl.gz", "");
    for (String member : List.of("\uFEFF" + HEADER + "\n4,,,,\n", "5,,,,\n")) {
      try (OutputStream output =
          new GZIPOutputStream(
              Files.newOutputStream(
                  directory.resolve("b.csv.gz"),
                  StandardOpenOption.CREATE,
                  StandardOpenOption.APPEND))) {
        output.write(member.getBytes(UTF_8));
      }
    }

    assertThat(readMeterIds())
        .containsExactly(
            List.of(1L), List.of(2L), List.of(), List.of(3L, INVALID), List.of(4L, 5L), List.of());
  }

  @Test
  void refusesUnknownExtension() throws IOException {
    writeFile("a.parquet", "");

    assertThatThrownBy(this::readMeterIds)
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("a.parquet");
  }

  @Test
  void invalidatesOnlyFirstLineOfCellThatDoesNotCloseProperly() throws IOException {
    writeFile(
        "a.csv",
        HEADER
            + """
            ,note
            1,,,,,"closes

            9,,,,,inside
            " \s
            2,,,,,"closes within a cell
            3,,,,,
            4,,,,,"quoted"
            5,,,,,"closes with a cell too many
            6,,,,,
            ",
            7,,,,,
            """);

    assertThat(readMeterIds().getFirst())
        .containsExactly(1L, INVALID, 3L, 4L, INVALID, 6L, INVALID, 7L);
  }

  @Test
  void readsWhatCsvPrinterWrites() throws IOException {
    Random random = new Random(1);
    List<String> fragments = List.of("\n", "\r\n", "\"", ",", " ", "x", "9,,,,,", HEADER + ",note");
    StringBuilder text = new StringBuilder("note," + HEADER + "\n");
    List<Long> expectedIds = new ArrayList<>();
    for (long meterId = 10; meterId < 1000; meterId++) {
      StringBuilder note = new StringBuilder("x");
      random.ints(4, 0, fragments.size()).forEach(index -> note.append(fragments.get(index)));
      CSVFormat.RFC4180.printRecord(text, note, meterId, "", "", "", "");
      expectedIds.add(meterId);
    }
    writeFile("a.csv", text.toString());

    assertThat(readMeterIds().getFirst()).isEqualTo(expectedIds);
  }

  @Test
  void appliesColumnOrderOfRecurringHeader() throws IOException {
    writeFile(
        "a.csv",
        """
        Export of January
        meter_id;feeder_id;timestamp;received_at;energy_milliwh
        1;9;;;
        \uFEFFFeeder_Id;"meter_id";timestamp;received_at;energy_milliwh
        9;2;;;
        9;meter_id;;;
        """);

    assertThat(readMeterIds().getFirst()).containsExactly(1L, 2L, INVALID);
  }

  @Test
  void refusesRecurringHeaderWithOtherColumns() throws IOException {
    writeFile("a.csv", HEADER + "\n1,,,,\n" + HEADER.replace("milliwh", "wh") + "\n2,,,,");

    assertThatThrownBy(this::readMeterIds)
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("a.csv", "energy_wh");
  }

  @ParameterizedTest
  @CsvSource({
    "24690.0, 24690, 24690",
    "-24690.000, -24690, -24690",
    "9007199254740991.0, 9007199254740991, 9007199254740991",
    "9007199254740992.0,,",
    "24.000,, 24",
    "24690.5,,",
    "24690.,,",
    "2.0e1,,",
  })
  void readsIntegerWithZeroFraction(String text, Long expectedInText, Long expectedInNumber)
      throws IOException {
    writeFile("a.csv", HEADER + "\n" + text + ",,,,");
    writeFile("b.jsonl", "{\"meter_id\":\"%1$s\"}\n{\"meter_id\":%1$s}".formatted(text));
    long textValue = expectedInText == null ? INVALID : expectedInText;
    long numberValue = expectedInNumber == null ? INVALID : expectedInNumber;

    assertThat(readMeterIds()).containsExactly(List.of(textValue), List.of(textValue, numberValue));
  }

  @Test
  void skipsOnlyLinesOfSpacesAndTabs() throws IOException {
    writeFile("a.csv", HEADER + "\n \t\n\f\n1\u00A0,,,,");
    writeFile("b.jsonl", " \t\n\f\n{\"meter_id\":2}");

    assertThat(readMeterIds()).containsExactly(List.of(INVALID, 1L), List.of(INVALID, 2L));
  }

  @Test
  void invalidatesRecordAboveOneMebibyte() throws IOException {
    String note = ("x".repeat(1023) + "\n").repeat(1024);
    writeFile("a.csv", HEADER + ",note\n1,,,,,\"" + note + "\"\n2,,,,,");
    writeFile("b.jsonl", "{\"meter_id\":1,\"note\":\"" + note.replace('\n', 'x') + "\"}");

    assertThat(readMeterIds()).containsExactly(List.of(INVALID, 2L), List.of(INVALID));
  }

  @Test
  void findsHeadersWithQuotedLineBreak() throws IOException {
    writeFile(
        "a.csv",
        "row,\"Site\n(internal)\",%1$s\n,,1,,,,\n%1$s,row,\"Site\n(internal)\"\n2,,,,,,\n"
            .formatted(HEADER));

    assertThat(readMeterIds().getFirst()).containsExactly(1L, 2L);
  }

  @Test
  void refusesHeaderThatFollowsQuotedCell() throws IOException {
    writeFile("a.csv", "%1$s,note\n1,,,,,\"Doe, J\"note,%1$s\nx,2,,,,\n".formatted(HEADER));

    assertThatThrownBy(this::readMeterIds).hasMessageContaining("has a later header");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,2,3,4,5" + HEADER,
        "1, 2, 3, 4, 5Meter Id,a",
        "1,2,3,4,\"5timestamp,a",
        "1,2,3,4,\"5\n\"timestamp,a"
      })
  void refusesOrRejectsLineWithExtraCellAndFieldName(String line) throws IOException {
    writeFile("a.csv", HEADER + "\n" + line + "\n2,,,,\n");

    assertThatThrownBy(this::readMeterIds).hasMessageContaining("--on-appended-header reject");
    assertThat(readMeterIds(/* rejectsAppendedHeaders= */ true).getFirst())
        .hasSize((int) line.lines().count() + 1)
        .containsOnly(INVALID, 2L);
  }

  @Test
  void joinsNoLinesAfterExtraCell() throws IOException {
    writeFile("a.csv", HEADER + "\n1,2,3,4,5,\"6\ntimestamp\"\n2,,,,\n");

    assertThat(readMeterIds().getFirst()).containsExactly(INVALID, INVALID, 2L);
  }

  @Test
  void continuesAtQuotedHeaderBelowUnclosedQuote() throws IOException {
    String header = "\"Feeder Id\",\"meterId\",timestamp,received_at,energy_milliwh";
    writeFile("a.csv", HEADER + "\n1,2,3,4,5,6\n1,2,\"3\n" + header + "\n9,2,,,\n");

    assertThat(readMeterIds().getFirst()).containsExactly(INVALID, INVALID, 2L);
  }

  @Test
  void skipsByteOrderMarkOfEachRecord() throws IOException {
    writeFile("a.csv", HEADER + "\n\uFEFF1,,,,\n\uFEFF\"2\",,,,\n\uFEFF\n");
    writeFile("b.jsonl", "\n\uFEFF{\"meter_id\":3}");

    assertThat(readMeterIds()).containsExactly(List.of(1L, 2L, INVALID), List.of(3L));
    assertThat(
            ValueFormat.JSON
                .decodeValue(
                    new ReadingDecoder(List.of()), "\uFEFF{\"meter_id\":4}".getBytes(UTF_8))
                .meterId())
        .isEqualTo(4);
  }

  @Test
  void invalidatesJsonValueAboveRecordLimit() {
    String value = "{\"meter_id\":4}" + " ".repeat((1 << 20) - 14);

    assertThat(
            ValueFormat.JSON
                .decodeValue(new ReadingDecoder(List.of()), value.getBytes(UTF_8))
                .meterId())
        .isEqualTo(4);
    assertThat(
            ValueFormat.JSON.decodeValue(
                new ReadingDecoder(List.of()), (value + " ").getBytes(UTF_8)))
        .isSameAs(Reading.MALFORMED);
  }

  @Test
  void invalidatesJsonThatIsNotUtf8() throws IOException {
    byte[] latin1 = "{\"meter_id\":1,\"site\":\"Caf\u00e9\"}".getBytes(ISO_8859_1);
    Files.write(directory.resolve("a.jsonl"), latin1);
    writeFile("b.jsonl", "{\"meter_id\":2,\"site\":\"\uFFFD\uD83F\uDFFF\"}");

    assertThat(readMeterIds()).containsExactly(List.of(INVALID), List.of(2L));
    assertThat(ValueFormat.JSON.decodeValue(new ReadingDecoder(List.of()), latin1))
        .isEqualTo(Reading.MALFORMED);
  }

  @Test
  void skipsOutputBelowInput() throws IOException {
    writeFile("a.jsonl", "{\"meter_id\":1}");
    writeFile("bills/checkpoint-000000000001/commit.json", "{}");
    Files.createDirectory(directory.resolve("bills/_commits-v1"));

    assertThat(readMeterIds()).containsExactly(List.of(1L));
  }

  private List<List<Long>> readMeterIds() throws IOException {
    return readMeterIds(/* rejectsAppendedHeaders= */ false);
  }

  private List<List<Long>> readMeterIds(boolean rejectsAppendedHeaders) throws IOException {
    InputReader input =
        InputReader.openInput(
            directory.toString(),
            ValueFormat.PROTOBUF,
            new ReadingDecoder(List.of()),
            null,
            rejectsAppendedHeaders);
    List<List<Long>> partitions = new ArrayList<>();
    for (int partition = 0; partition < input.countPartitions(); partition++) {
      List<Long> meterIds = new ArrayList<>();
      long endOffset =
          input.scanPartition(
              partition,
              (reading, offset) -> {
                assertThat(offset).isEqualTo(meterIds.size());
                meterIds.add(reading.meterId());
              });
      assertThat(endOffset).isEqualTo(meterIds.size());
      partitions.add(meterIds);
    }
    return partitions;
  }

  private void writeFile(String name, String content) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    Files.writeString(directory.resolve(name), content);
  }
}
