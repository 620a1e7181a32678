package dev.weir.api.internal.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.TableChange;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.Message;
import dev.weir.api.source.MessageFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableFormatsTest {
  record Row(long price) {}

  private record Tombstone(String key) implements Message<Row> {
    @Override
    public boolean hasValue() {
      return false;
    }

    @Override
    public Row getValue() throws InvalidRecordException {
      throw new InvalidRecordException("the value is null");
    }

    @Override
    public byte[] getKey() {
      return key.getBytes(UTF_8);
    }

    @Override
    public <K> K decodeKey(InputFormat<K> keyFormat) throws InvalidRecordException {
      throw new InvalidRecordException("the key has no fields");
    }

    @Override
    public List<Header> getHeaders() {
      return List.of();
    }
  }

  @Test
  void decodesTombstoneAsDeletion() throws InvalidRecordException {
    assertThat(decodeTombstone("-7")).isEqualTo(TableChange.createDeletion(-7L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"007", "+7", "7.0", "", "9223372036854775808", "\0\0\0\0\0\0\0\7"})
  void rejectsOtherSpellingsOfLongKey(String key) {
    assertThatThrownBy(() -> decodeTombstone(key))
        .isInstanceOf(InvalidRecordException.class)
        .hasMessageContaining("not a decimal integer as text");
  }

  @Test
  void refusesOtherKeyType() {
    assertThatThrownBy(
            () -> TableFormats.createMessageFormat(Row.class, InputFormat.forRecord(Row.class)))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("expected Long.class or String.class");
  }

  @SuppressWarnings("unchecked") // The format maps messages of rows.
  private static TableChange<Long, Row> decodeTombstone(String key) throws InvalidRecordException {
    var format = TableFormats.createMessageFormat(Long.class, InputFormat.forRecord(Row.class));
    return ((MessageFormat<Row, TableChange<Long, Row>>) format)
        .mapper()
        .mapMessage(new Tombstone(key));
  }
}
