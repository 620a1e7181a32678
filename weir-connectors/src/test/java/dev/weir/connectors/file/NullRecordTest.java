package dev.weir.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.TableChange;
import dev.weir.api.internal.table.TableFormats;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.Message;
import dev.weir.api.source.MessageFormat;
import dev.weir.api.source.Source;
import dev.weir.connectors.text.CsvTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

/** A format's null is neither the end of a file nor a deletion. */
final class NullRecordTest {
  record Row(String id) {}

  @SuppressWarnings("NullAway") // The mapper violates its contract.
  private static final InputFormat<String> NULL_FORMAT =
      InputFormat.forRecord(Row.class).mapMessages(_ -> null);

  static final List<InputFormat<?>> TABLE_FORMATS =
      List.of(NULL_FORMAT, TableFormats.createFieldFormat("id", String.class, NULL_FORMAT));

  @Test
  void acceptsDeletionThatAMapperDerivesFromAValueOrFromNull() throws Exception {
    for (InputFormat<?> valueFormat : List.of(InputFormat.forRecord(Row.class), NULL_FORMAT)) {
      InputFormat<TableChange<String, Row>> format =
          valueFormat.mapMessages(
              message -> TableChange.createDeletion("key=" + message.getValue()));
      assertThat(CsvTable.parseRows("a.csv", "id\na\n".getBytes(UTF_8), format)).hasSize(1);
    }
  }

  @Test
  void passesNullBetweenMappers() throws Exception {
    InputFormat<String> format = NULL_FORMAT.mapMessages(message -> "value=" + message.getValue());
    assertThat(mapKeyedMessage((MessageFormat<?, ?>) format)).isEqualTo("value=null");
  }

  @Test
  void failsAtNullRowOfKeyedMessage() {
    InputFormat<?> format = TableFormats.createMessageFormat(String.class, NULL_FORMAT);
    assertThatThrownBy(() -> mapKeyedMessage((MessageFormat<?, ?>) format))
        .hasMessageContaining("returned null");
  }

  private static <V> Object mapKeyedMessage(MessageFormat<V, ?> format)
      throws InvalidRecordException {
    Message<V> message =
        new Message<>() {
          @Override
          public boolean hasValue() {
            return true;
          }

          @Override
          public V getValue() {
            throw new UnsupportedOperationException();
          }

          @Override
          public byte[] getKey() {
            return "a".getBytes(UTF_8);
          }

          @Override
          public <K> K decodeKey(InputFormat<K> keyFormat) {
            throw new UnsupportedOperationException();
          }

          @Override
          public List<Header> getHeaders() {
            return List.of();
          }
        };
    return format.mapper().mapMessage(message);
  }

  @ParameterizedTest
  @CsvSource({"a.csv, id~1~2", "a.csv, id~a~b", "a.jsonl, {\"id\":\"a\"}~{\"id\":\"b\"}"})
  void failsAtNullRecord(String fileName, String lines, @TempDir Path directory)
      throws IOException {
    Path file = SourceDriver.writeFile(directory.resolve(fileName), lines.replace('~', '\n'));
    Source<String> source = new FileSource<>(file, NULL_FORMAT);
    assertThatThrownBy(
            () ->
                SourceDriver.readRemainder(source, source.discoverPartitions(List.of()).getFirst()))
        .hasMessageContaining("returned null");
  }

  @ParameterizedTest
  @FieldSource("TABLE_FORMATS")
  void failsAtNullTableRow(InputFormat<?> format) {
    assertThatThrownBy(() -> CsvTable.parseRows("a.csv", "id\na\n".getBytes(UTF_8), format))
        .hasMessageContaining("returned null");
  }
}
