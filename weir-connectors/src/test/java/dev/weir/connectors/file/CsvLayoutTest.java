package dev.weir.connectors.file;

import static dev.weir.connectors.file.SourceDriver.createSource;
import static dev.weir.connectors.file.SourceDriver.readPartitions;
import static dev.weir.connectors.file.SourceDriver.readRemainder;
import static dev.weir.connectors.file.SourceDriver.readWithRestarts;
import static dev.weir.connectors.file.SourceDriver.writeFile;
import static dev.weir.connectors.text.RecordDecoder.MAX_RECORD_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.connectors.text.TestFormats;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that span lines, and headers that recur. */
class CsvLayoutTest {
  @TempDir Path directory;

  @Property(tries = 60, seed = "1")
  void readsConcatenatedExportsWithLineBreaksFromAnyPosition(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    List<String> fragments =
        List.of("\n", "\r\n", "\r", "\"", ",", "é", " ", "\nb,9\n", "\nnote,id\n");
    StringBuilder content = new StringBuilder();
    List<String> expectedRecords = new ArrayList<>();
    for (int exportCount = 1 + random.nextInt(30); exportCount > 0; exportCount--) {
      boolean isSwapped = random.nextBoolean();
      String rowTemplate =
          (isSwapped ? "%2$s,%1$s" : "%1$s,%2$s") + (random.nextBoolean() ? "\n" : "\r\n");
      content.append(random.nextBoolean() ? "\ufeff" : "");
      content.append(
          random.nextBoolean()
              ? rowTemplate.formatted("id", "note")
              : rowTemplate.formatted("\"ID\"", " Note"));
      for (int rowCount = random.nextInt(30); rowCount > 0; rowCount--) {
        StringBuilder note = new StringBuilder("n".repeat(random.nextInt(100) == 0 ? 150_000 : 1));
        random
            .ints(random.nextInt(4), 0, fragments.size())
            .forEach(index -> note.append(fragments.get(index)));
        int offset = expectedRecords.size();
        String quotedNote = '"' + note.toString().replace("\"", "\"\"") + '"';
        content.append(
            rowTemplate.formatted(
                offset, random.nextBoolean() ? quotedNote : " " + quotedNote + " "));
        expectedRecords.add(offset + ":" + offset + "/" + note);
      }
    }
    String extension = random.nextBoolean() ? ".csv" : ".csv.gz";
    assertThat(readWithRestarts(content, extension, TestFormats.ID_AND_NOTE, random))
        .isEqualTo(expectedRecords);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          1,"2~3,4~           | 0:invalid 1:3/4
          1,"2~3,4            | 0:invalid 1:3/4
          1,"2~3,4~5,"6"~     | 0:invalid 1:3/4 2:5/6
          1,"2~3,4~5",6~      | 0:invalid 1:3/4 2:invalid
          "1~3,4~"~           | 0:invalid 1:3/4 2:invalid
          1,"2~3,4~5"~7,8     | 0:invalid 1:7/8
          1,2"~3,4~5,6"~      | 0:invalid 1:3/4 2:invalid
          1,"2"x"~3,4~"~      | 0:invalid 1:3/4 2:invalid
          1,2,x~3,4           | 0:invalid 1:3/4
          1,"2~"amount",id~4,3 | 0:invalid 1:3/4
          """)
  void rejectsOnlyFirstLineUnlessCellClosesWithHeaderCount(String rows, String expectedRecords)
      throws IOException {
    Files.writeString(directory.resolve("a.csv"), "id,amount\n" + rows.replace('~', '\n'));
    assertThat(readPartitions(directory).getFirst()).containsExactly(expectedRecords.split(" "));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.csv", "a.csv.gz"})
  void followsQuotedCellBeyondRecordLimit(String fileName) throws IOException {
    String innerLines = ("3,4" + " ".repeat(MAX_RECORD_BYTES / 2) + "\n").repeat(3);
    Path file = directory.resolve(fileName);
    writeFile(file, "id,amount\n1,\"2\n" + innerLines + "\"\n5,6\n");
    assertThat(readPartitions(file).getFirst()).containsExactly("0:invalid", "1:5/6");
    writeFile(file, "id,amount\n1,\"" + "2".repeat(2 * MAX_RECORD_BYTES) + "\n3,4\n\"\n5,6\n");
    assertThat(readPartitions(file).getFirst()).containsExactly("0:invalid", "1:5/6");
    writeFile(file, "id,amount\n1,\"2\n" + innerLines + "5,6\n");
    assertThat(readPartitions(file).getFirst())
        .containsExactly("0:invalid", "1:3/4", "2:3/4", "3:3/4", "4:5/6");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1,2amount,id", "1,2\ufeffamount,id", "amount,id,note", "amount", "price,id"})
  void haltsAtHeaderWithOtherColumns(String line) throws IOException {
    Files.writeString(directory.resolve("a.csv"), "id,amount\n" + line + "\n3,4\n");
    assertThatThrownBy(() -> readPartitions(directory))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContainingAll("a.csv: the line", "second CSV header");
  }

  @Test
  void resumesFromPositionOfVersion1() throws IOException {
    assertThat(resumeVersion1("id,amount\n1,2\nid,amount\n3,\"4\n", 3, "5,6\namount,id\n8,7\n"))
        .containsExactly("3:5/6", "4:7/8");
    assertThat(resumeVersion1("id,amount\n1,2\namount,id\n", 2, "4,3\n")).containsExactly("2:3/4");
    assertThat(resumeVersion1("id,amount\n", 0, "1,\"2\n\"\n")).containsExactly("0:1/2");
  }

  @Test
  void haltsAtPositionOfVersion1AfterMisreadRecord() {
    assertThatThrownBy(() -> resumeVersion1("id,amount\n1,\"2\n", 1, "3,4\n\"\n"))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("misread the record at byte 10, which has a line break");
    assertThatThrownBy(() -> resumeVersion1("id,amount\namount,id\n2,1\n", 2, "4,3\n"))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("misread the record at byte 20, which is below a header");
  }

  private List<String> resumeVersion1(String readText, long offset, String unreadText)
      throws IOException {
    Path file = Files.writeString(directory.resolve("a b.csv"), readText + unreadText);
    String details =
        "file/1 %d %d 0 0 %d a b.csv"
            .formatted(
                readText.length(),
                Files.size(file),
                FileFingerprint.computeFingerprint(file).checksum());
    Source<String> source = createSource(directory);
    List<PartitionPosition> positions = List.of(new PartitionPosition(0, offset, false, details));
    return readRemainder(source, source.discoverPartitions(positions).getFirst());
  }
}
