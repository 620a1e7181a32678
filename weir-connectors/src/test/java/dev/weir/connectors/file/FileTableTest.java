package dev.weir.connectors.file;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.Connectors;
import dev.weir.api.JobArguments;
import dev.weir.api.TableChange;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileTableTest {
  private static final String INVALID = "invalid";

  record Contract(String tariff, long discount) {}

  record Note(String meter, @Nullable String text) {}

  @Test
  void deletesOnlyForRecordThatHasNothingButItsKey(@TempDir Path directory) throws IOException {
    Path csv =
        Files.writeString(
            directory.resolve("contracts.csv"),
            "tariff,meter,discount\nfree,1,5\n,1,\n,2,5\nfree,,5\n");
    Path json =
        Files.writeString(
            directory.resolve("contracts.jsonl"),
            """
            {"meter":1,"tariff":"free","discount":5}
            {"meter":1}
            {"meter":2,"discount":5}
            {"tariff":"free","discount":5}
            """);

    for (Path file : List.of(csv, json)) {
      assertThat(readChanges(file, Long.class, Contract.class))
          .containsExactly(
              new TableChange<>(1L, new Contract("free", 5)),
              TableChange.createDeletion(1L),
              INVALID,
              INVALID);
    }
  }

  @Test
  void rejectsRecordWithNullField(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("contracts.jsonl"),
            """
            {"meter":1,"tariff":null}
            {"meter":1,"tariff" :null,"discount":null}
            """);

    assertThat(readChanges(file, Long.class, Contract.class)).containsExactly(INVALID, INVALID);
  }

  /** The space before a colon selects the full parser. */
  @Test
  void rejectsRecordWhoseOtherFieldsAreUnknown(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("contracts.jsonl"),
            """
            {"meter":1,"tariff_name":"free","rebate":5}
            {"meter":1}
            {"meter":1,"contract" :{"tariff":"free","discount":5}}
            {"meter" :1}
            """);

    assertThat(readChanges(file, Long.class, Contract.class))
        .containsExactly(
            INVALID, TableChange.createDeletion(1L), INVALID, TableChange.createDeletion(1L));
  }

  @Test
  void rejectsRecordWithFilledUnknownCell(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("contracts.csv"),
            "meter,address,tariff,discount\n7,2 High Street,,\n7,,,\n");

    assertThat(readChanges(file, Long.class, Contract.class))
        .containsExactly(INVALID, TableChange.createDeletion(7L));
  }

  @Test
  void keepsValidRowThatHasNothingButItsKey(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("notes.csv"), "meter,text\na,\n");

    assertThat(readChanges(file, String.class, Note.class))
        .containsExactly(new TableChange<>("a", new Note("a", null)));
  }

  private static <K, V extends Record> List<Object> readChanges(
      Path file, Class<K> keyType, Class<V> rowType) throws IOException {
    JobArguments arguments = new JobArguments(Map.of("table", file.toString()));
    Source<TableChange<K, V>> source =
        Connectors.createTableSource(arguments, "table", "meter", keyType, rowType);
    List<Object> changes = new ArrayList<>();
    RecordConsumer<TableChange<K, V>> consumer =
        new RecordConsumer<>() {
          @Override
          public boolean acceptRecord(long offset, TableChange<K, V> change) {
            return changes.add(change);
          }

          @Override
          public boolean acceptInvalidRecord(long offset, String detail) {
            return changes.add(INVALID);
          }
        };
    try (SourceReader<TableChange<K, V>> reader =
        source.openReader(source.discoverPartitions(List.of()), () -> {})) {
      while (reader.readRecords(0, 100, consumer) != ReadStatus.FINISHED) Thread.onSpinWait();
    }
    return changes;
  }
}
