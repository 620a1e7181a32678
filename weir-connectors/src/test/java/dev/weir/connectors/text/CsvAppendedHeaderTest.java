package dev.weir.connectors.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Reads generated exports. Each value starts with the initial of its column's name, so a swapped
 * column shows without a second parser.
 */
class CsvAppendedHeaderTest {
  record User(String user) {}

  record Grant(String user, String role) {}

  record Membership(String user, String role, String team) {}

  private static final List<String> FIELD_NAMES = List.of("user", "role", "team");
  private static final List<InputFormat<?>> FORMATS =
      List.of(
          InputFormat.forRecord(User.class),
          InputFormat.forRecord(Grant.class),
          InputFormat.forRecord(Membership.class));
  private static final String INVALID = "invalid";

  private record Export(String text, List<String> records) {}

  @Property(tries = 1_000, seed = "1")
  void readsRightRowsOrHaltsAfterTruncationAtAnyByte(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    int fieldCount = 1 + random.nextInt(3);
    List<String> names = generateNames(random, fieldCount);
    String header = generateExport(random, names, fieldCount, 0).text();
    String rows = generateExport(random, names, fieldCount, 2).text();
    String footer = pickText(random, "", "(2 rows)", "Total: 2\n", "End of report", "\"End\"");
    byte[] first = (header + rows.substring(rows.indexOf('\n') + 1) + footer).getBytes(UTF_8);
    Collections.shuffle(names, random);
    boolean isRenamed = random.nextInt(3) == 0 && Collections.replaceAll(names, "note", "comment");
    Export second = generateExport(random, names, fieldCount, 2);
    for (int length = header.getBytes(UTF_8).length; length <= first.length; length++) {
      ByteArrayOutputStream content = new ByteArrayOutputStream();
      content.write(first, 0, length);
      String prefix = content.toString(UTF_8);
      // One name, at the end of a word, is all that such a header shares with the first one.
      if (fieldCount == 1 && isRenamed && leavesHeaderCellCount(prefix)) continue;
      content.write(second.text().getBytes(UTF_8));
      List<String> records = new ArrayList<>();
      try {
        readRecords(content.toByteArray(), fieldCount, false, records);
        assertThat(records).as("%s", content).endsWith(second.records().toArray(String[]::new));
      } catch (ConfigurationException exception) {
        assertThat(exception).as("%s", content).hasMessageContaining("second CSV header");
        assertThat(prefix.matches("(?s).*[\r\n]") && !isRenamed)
            .as("Needless halt: %s", content)
            .isFalse();
      }
      assertThat(records)
          .as("%s", content)
          .noneMatch(record -> record.matches("(?s).*(user=[^u]|role=[^r]|team=[^t])#.*"));
    }
  }

  /** Without a field's name the line is invalid. With one it halts, unless the option is set. */
  @Property(tries = 2_000, seed = "1")
  void haltsAtExtraCellOnlyWithFieldName(@ForAll long seed, @ForAll boolean hasName)
      throws IOException {
    Random random = new Random(seed);
    int fieldCount = 1 + random.nextInt(3);
    List<String> names = generateNames(random, fieldCount);
    List<String> cells = new ArrayList<>();
    cells.add(hasName ? pickText(random, "user", "\"User\"", "Hauser", " 2U_ser") : "x");
    cells.add(pickText(random, "x", "\"Smith, Bob\" Jr", "\"open", "\"a\"b", "12\" pipe"));
    while (cells.size() <= names.size()) cells.add(pickText(random, "x", "", " 2", "note"));
    Collections.shuffle(cells, random);
    String lastRow = names.stream().map(name -> name.charAt(0) + "#").collect(joining(","));
    String header = generateExport(random, names, fieldCount, 0).text();
    byte[] content = (header + String.join(",", cells) + "\n" + lastRow).getBytes(UTF_8);
    List<String> records = new ArrayList<>();
    if (hasName) {
      assertThatThrownBy(() -> readRecords(content, fieldCount, false, records), "%s", cells)
          .hasMessageContaining("--on-appended-header reject");
    }
    readRecords(content, fieldCount, hasName, records);
    assertThat(records)
        .as("%s", cells)
        .containsExactly(INVALID, formatRecord(names, List.of(lastRow.split(",")), fieldCount));
  }

  /** The line has malformed quoting and the header's cell count. */
  @Property(tries = 2_000, seed = "1")
  void continuesAfterInvalidLineWhoseWordEndsWithName(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    int fieldCount = 1 + random.nextInt(3);
    List<String> names = generateNames(random, fieldCount);
    String word = pickText(random, "superuser", "Hauser", "power user", "db_user", "Carole");
    List<String> cells = new ArrayList<>();
    if (names.size() == 2) {
      cells.add("\"Robert \\\"Bob\\\" " + word + "\"");
    } else {
      cells.add(pickText(random, "\"Robert \\\"Bob\\\" Roe\"", "\"Bob\" Roe", "\"open"));
      cells.add(word);
    }
    while (cells.size() < names.size()) cells.add(pickText(random, "2", "A17", "b@x", "", "N/A"));
    Collections.shuffle(cells, random);
    String content = generateExport(random, names, fieldCount, 0).text() + String.join(",", cells);
    List<String> records = new ArrayList<>();
    readRecords((content + "\n").getBytes(UTF_8), fieldCount, false, records);
    assertThat(records).as("%s", content).containsExactly(INVALID);
  }

  /** A search of all names for each cell would read 2,000 names per cell. */
  @ParameterizedTest
  @CsvSource({
    "1,x,''",
    "2,x,''",
    "1,x,a",
    "2,x,a",
    "1,superuser,''",
    "2,superuser,''",
    "1,superuser,a",
    "1,user,a"
  })
  void readsBoundedNameCountPerCell(int fieldCount, String firstCell, String otherCell)
      throws IOException {
    int columnCount = 2_001;
    long[] readCount = {0};
    List<String> names =
        new AbstractList<>() {
          @Override
          public String get(int index) {
            readCount[0]++;
            if (index < fieldCount) return FIELD_NAMES.get(index);
            return index == columnCount - 1 ? "" : "question_" + index;
          }

          @Override
          public int size() {
            return columnCount;
          }
        };
    CsvHeader header =
        new CsvHeader(
            ',',
            IntStream.range(0, columnCount)
                .mapToObj(index -> index < fieldCount ? index : -1)
                .toList());
    CsvFile<?> file = new CsvFile<>("a.csv", FORMATS.get(fieldCount - 1), false, header, names, 0);
    readCount[0] = 0;
    String row = firstCell + ("," + otherCell).repeat(columnCount - 2) + ",\n";
    List<String> records = new ArrayList<>();
    readRecords(file, createSource(row.repeat(10).getBytes(UTF_8)), records);
    assertThat(records).hasSize(10);
    assertThat(readCount[0]).isLessThanOrEqualTo(4L * columnCount * records.size());
  }

  /**
   * Returns whether a header that is appended to {@code prefix} adds no cell to its line. The
   * exports follow RFC 4180, so quotes alternate.
   */
  private static boolean leavesHeaderCellCount(String prefix) {
    String unquotedText = prefix.replaceAll("\"[^\"]*\"", "Q");
    return unquotedText.contains("\"")
        ? prefix.matches("(?s).*[\r\n][^,\r\n]+")
        : unquotedText.matches("(?s).*[\r\n][^,\r\n]+");
  }

  private static List<String> generateNames(Random random, int fieldCount) {
    List<String> names = new ArrayList<>(FIELD_NAMES.subList(0, fieldCount));
    names.addAll(
        List.of("note", "last, first", "state")
            .subList(0, random.nextInt(fieldCount == 1 ? 1 : 0, 4)));
    Collections.shuffle(names, random);
    return names;
  }

  private static Export generateExport(
      Random random, List<String> names, int fieldCount, int rowCount) {
    String lineEnd = pickText(random, "\n", "\r\n");
    String header = formatLine(random, names) + lineEnd;
    StringBuilder text = new StringBuilder(pickText(random, "", "", "\ufeff"));
    text.append(pickText(random, header, header.toUpperCase(Locale.ROOT)));
    List<String> records = new ArrayList<>();
    while (records.size() < rowCount) {
      List<String> cells =
          names.stream()
              .map(
                  name ->
                      name.charAt(0)
                          + "#"
                          + random.nextInt(100)
                          + pickText(
                              random, "", "", "é", ", Jo", " \"B\" x", "\nlate", "\r\n late", "\n"))
              .toList();
      text.append(formatLine(random, cells)).append(lineEnd);
      records.add(formatRecord(names, cells, fieldCount));
    }
    return new Export(text.toString(), records);
  }

  private static String formatLine(Random random, List<String> cells) {
    return cells.stream()
        .map(
            cell ->
                cell.matches("[^,\"\n]*") && random.nextInt(3) > 0
                    ? cell
                    : '"' + cell.replace("\"", "\"\"") + '"')
        .collect(joining(","));
  }

  private static String formatRecord(List<String> names, List<String> cells, int fieldCount) {
    return FIELD_NAMES.stream()
        .limit(fieldCount)
        .map(name -> name + "=" + cells.get(names.indexOf(name)))
        .toList()
        .toString();
  }

  private static String pickText(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static ByteSource createSource(byte[] content) {
    return (position, target, offset, length) -> {
      int count = (int) Math.min(length, content.length - position);
      System.arraycopy(content, (int) position, target, offset, count);
      return count;
    };
  }

  private static void readRecords(
      byte[] content, int fieldCount, boolean rejectsAppendedHeaders, List<String> records)
      throws IOException {
    ByteSource source = createSource(content);
    readRecords(
        CsvFile.openFile("a.csv", source, FORMATS.get(fieldCount - 1), rejectsAppendedHeaders),
        source,
        records);
  }

  private static void readRecords(CsvFile<?> file, ByteSource source, List<String> records)
      throws IOException {
    LineReader lines = new LineReader(source, file.getDataPosition());
    while (true) {
      try {
        Object record = file.readRecord(lines);
        if (record == null) return;
        records.add(record.toString().substring(record.getClass().getSimpleName().length()));
      } catch (InvalidRecordException _) {
        records.add(INVALID);
      }
    }
  }
}
