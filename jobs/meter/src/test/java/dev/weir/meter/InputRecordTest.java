package dev.weir.meter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InvalidRecordException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputRecordTest {
  private static final long TIME = 1_799_077_800_000L;
  private static final long MIN_TIME = 946_684_800_000L;
  private static final long END_TIME = 4_102_444_800_000L;

  @Test
  void acceptsOnlyAllFieldsOrReceivedAtAlone() throws InvalidRecordException {
    List<Long> values = List.of(1L, 2L, TIME, TIME + 1, 0L);
    for (int presenceMask = 0; presenceMask < 1 << values.size(); presenceMask++) {
      Long[] fields = new Long[values.size()];
      for (int index = 0; index < fields.length; index++)
        fields[index] = (presenceMask & 1 << index) == 0 ? null : values.get(index);
      switch (presenceMask) {
        case 0b11111 ->
            assertThat(decodeRecord(fields)).isEqualTo(new Reading(1, 2, TIME, TIME + 1, 0));
        case 0b01000 -> assertThat(decodeRecord(fields)).isEqualTo(new Heartbeat(TIME + 1));
        default -> assertInvalid("is absent", fields);
      }
    }
  }

  @Test
  void checksEachRangeAtItsBounds() throws InvalidRecordException {
    assertThat(decodeRecord(1L, 1L, MIN_TIME, END_TIME - 1, 100_000_000L)).isNotNull();
    assertThat(decodeRecord(1L, 1L, END_TIME - 15_000, MIN_TIME, -100_000_000L)).isNotNull();
    assertInvalid("meter_id is", 0L, 1L, TIME, TIME, 0L);
    assertInvalid("feeder_id is", 1L, 0L, TIME, TIME, 0L);
    assertInvalid("timestamp is", 1L, 1L, MIN_TIME - 15_000, TIME, 0L);
    assertInvalid("timestamp is", 1L, 1L, END_TIME, TIME, 0L);
    assertInvalid("received_at is", 1L, 1L, TIME, MIN_TIME - 1, 0L);
    assertInvalid("received_at is", null, null, null, END_TIME, null);
    assertInvalid("energy_milliwh exceeds", 1L, 1L, TIME, TIME, 100_000_001L);
    assertInvalid("energy_milliwh exceeds", 1L, 1L, TIME, TIME, (long) Integer.MIN_VALUE);
    assertInvalid("energy_milliwh=4294967296 exceeds", 1L, 1L, TIME, TIME, 1L << 32);
  }

  @Test
  void namesCauseAndDecodedFields() {
    assertThatThrownBy(() -> decodeRecord(1L, 2L, TIME + 1, TIME, -5L))
        .hasMessage(
            "Reading: timestamp is not a multiple of 15000: meter_id=1 feeder_id=2 timestamp=%d received_at=%d energy_milliwh=-5",
            TIME + 1, TIME);
  }

  private static void assertInvalid(String expectedCause, Long... fields) {
    assertThatThrownBy(() -> decodeRecord(fields), "%s", Arrays.toString(fields))
        .isInstanceOf(InvalidRecordException.class)
        .hasMessageContaining(expectedCause);
  }

  private static InputRecord decodeRecord(Long... fields) throws InvalidRecordException {
    return InputRecord.createFormat(List.of())
        .decodeFields(new IntegerFields(Arrays.asList(fields)));
  }

  private record IntegerFields(List<Long> values) implements FieldValues {
    @Override
    public boolean isPresent(int index) {
      return values.get(index) != null;
    }

    @Override
    public long getLong(int index) throws InvalidRecordException {
      if (!isPresent(index)) throw new InvalidRecordException("field " + index + " is absent");
      return values.get(index);
    }

    @Override
    public double getDouble(int index) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean getBoolean(int index) {
      throw new UnsupportedOperationException();
    }

    @Override
    public String getString(int index) {
      throw new UnsupportedOperationException();
    }
  }
}
