package dev.weir.meter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnknownFieldSet;
import dev.weir.api.source.InvalidRecordException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadingFormatTest {
  private static final long TIME = 1_799_077_800_000L;

  private final ReadingFormat format = new ReadingFormat();
  private final Reading previous = new Reading();

  @Property(tries = 50_000, seed = "1")
  void decodesLikeProtobufJava(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    byte[] message = createMutatedMessage(random);
    // The message lies inside other bytes, as in a Kafka batch.
    byte[] buffer = new byte[3 + message.length + random.nextInt(64)];
    random.nextBytes(buffer);
    System.arraycopy(message, 0, buffer, 3, message.length);

    assertThat(decodeOrEmpty(buffer, 3, message.length))
        .as(() -> HexFormat.of().formatHex(message))
        .isEqualTo(decodeWithProtobufJava(message));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 99, 100, 101, 10_000})
  void limitsGroupDepthLikeProtobufJava(int depth) throws IOException {
    ByteArrayOutputStream message = new ByteArrayOutputStream();
    message.write(encodeReading(1, 2, TIME, TIME, 5));
    for (int level = 0; level < 2 * depth; level++)
      message.write(level < depth ? 6 << 3 | 3 : 6 << 3 | 4);

    Optional<String> reading = decodeOrEmpty(message.toByteArray(), 0, message.size());

    assertThat(reading).isEqualTo(decodeWithProtobufJava(message.toByteArray()));
    assertThat(reading.isPresent()).isEqualTo(depth <= 100);
  }

  @Test
  void namesCauseAndDecodedFields() throws IOException {
    byte[] message = encodeReading(1, 2, TIME + 1, TIME, -5);
    assertThatThrownBy(() -> format.decodeBinary(message, 0, message.length))
        .hasMessage(
            "timestamp is not a multiple of 15000: meter_id=1 feeder_id=2 timestamp=%d received_at=%d energy_milliwh=-5",
            TIME + 1, TIME);
    assertThatThrownBy(() -> format.decodeBinary(message, 0, 6))
        .hasMessage("malformed Protobuf (the message ends inside a field): meter_id=1 feeder_id=2");
  }

  private Optional<String> decodeOrEmpty(byte[] bytes, int offset, int length) {
    try {
      return Optional.of(format.decodeBinary(bytes, offset, length, previous).describeFields());
    } catch (InvalidRecordException _) {
      return Optional.empty();
    }
  }

  private static Optional<String> decodeWithProtobufJava(byte[] message) {
    try {
      UnknownFieldSet parsed = UnknownFieldSet.parseFrom(message);
      ReadingFields fields = new ReadingFields();
      for (int index = 0; index < 5; index++) {
        List<Long> values = parsed.getField(index + 1).getVarintList();
        if (values.isEmpty()) continue;
        if (index == 4) fields.setValue(index, CodedInputStream.decodeZigZag64(values.getLast()));
        else if (values.getLast() != 0) fields.setValue(index, values.getLast());
      }
      return Optional.of(fields.buildReading().describeFields());
    } catch (IOException | InvalidRecordException _) {
      return Optional.empty();
    }
  }

  /** Returns a reading with extra fields of every wire type, padded varints and damaged bytes. */
  private static byte[] createMutatedMessage(Random random) throws IOException {
    ByteArrayOutputStream message = new ByteArrayOutputStream();
    writeRandomFields(message, random);
    message.write(
        encodeReading(
            random.nextLong() >>> random.nextInt(64),
            7,
            TIME,
            TIME + random.nextInt(),
            random.nextInt() >> random.nextInt(32)));
    writeRandomFields(message, random);
    byte[] bytes = message.toByteArray();
    if (random.nextInt(4) == 0) bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    return random.nextInt(8) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
  }

  private static void writeRandomFields(ByteArrayOutputStream message, Random random) {
    while (random.nextInt(3) == 0) {
      int fieldNumber = random.nextInt(4) == 0 ? random.nextInt(1 << 29) : random.nextInt(8);
      int wireType = random.nextBoolean() ? 0 : random.nextInt(8);
      writePaddedVarint(message, (long) fieldNumber << 3 | wireType, random);
      int length = random.nextInt(5);
      switch (wireType) {
        case 0 ->
            writePaddedVarint(
                message, random.nextLong() >>> random.nextInt(64) >>> random.nextInt(2), random);
        case 1 -> message.writeBytes(new byte[8]);
        case 2 -> {
          writePaddedVarint(message, length, random);
          message.writeBytes(new byte[length]);
        }
        case 3 -> {
          writeRandomFields(message, random);
          writePaddedVarint(message, (long) fieldNumber << 3 | 4, random);
        }
        default -> message.writeBytes(new byte[4]);
      }
    }
  }

  /** Writes up to 11 bytes; the padding may have bits beyond the width of the value. */
  private static void writePaddedVarint(ByteArrayOutputStream message, long value, Random random) {
    int minLength = random.nextInt(4) == 0 ? random.nextInt(12) : 0;
    long remaining = value;
    int length = 1;
    for (; (remaining >>> 7) != 0 || length < minLength; remaining >>>= 7, length++) {
      message.write((int) remaining | 0x80);
    }
    message.write(
        (int) remaining | (length >= 5 && random.nextBoolean() ? random.nextInt(128) : 0));
  }

  private static byte[] encodeReading(
      long meterId, long feederId, long timestamp, long receivedAt, long energy)
      throws IOException {
    ByteArrayOutputStream message = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(message, 64);
    output.writeInt64(1, meterId);
    output.writeInt64(2, feederId);
    output.writeInt64(3, timestamp);
    output.writeInt64(4, receivedAt);
    output.writeSInt64(5, energy);
    output.flush();
    return message.toByteArray();
  }
}
