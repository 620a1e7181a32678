package dev.weir.connectors.protobuf;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnknownFieldSet;
import dev.weir.api.ConfigurationException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.ProtobufSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("UnusedVariable") // The records are read by reflection.
class ProtobufRecordDecoderTest {
  private static final long TIME = 1_799_077_800_000L;

  /** The components are not in the order of their numbers. */
  private record Integers(
      @Nullable Long delta, long id, @Nullable Long group, long time, long count) {}

  private static final ProtobufSchema INTEGERS_SCHEMA =
      new ProtobufSchema()
          .withField(ProtobufSchema.Type.INT64, "id", 1)
          .withField(ProtobufSchema.Type.INT32, "group", 2)
          .withField(ProtobufSchema.Type.INT64, "time", 3)
          .withField(ProtobufSchema.Type.SINT32, "count", 4)
          .withOptionalField(ProtobufSchema.Type.SINT64, "delta", 5);

  private record Scalars(
      long uint32,
      long uint64,
      long fixed32,
      long fixed64,
      int sfixed32,
      long sfixed64,
      boolean flag,
      double ratio,
      double sum,
      String text) {}

  private static final ProtobufSchema SCALARS_SCHEMA =
      new ProtobufSchema()
          .withField(ProtobufSchema.Type.UINT32, "uint32", 1)
          .withField(ProtobufSchema.Type.UINT64, "uint64", 2)
          .withField(ProtobufSchema.Type.FIXED32, "fixed32", 3)
          .withField(ProtobufSchema.Type.FIXED64, "fixed64", 4)
          .withField(ProtobufSchema.Type.SFIXED32, "sfixed32", 5)
          .withField(ProtobufSchema.Type.SFIXED64, "sfixed64", 6)
          .withField(ProtobufSchema.Type.BOOL, "flag", 7)
          .withField(ProtobufSchema.Type.FLOAT, "ratio", 16)
          .withField(ProtobufSchema.Type.DOUBLE, "sum", 2048)
          .withField(ProtobufSchema.Type.STRING, "text", 536_870_911);

  private final ProtobufRecordDecoder<Integers> integers =
      createDecoder(Integers.class, INTEGERS_SCHEMA);
  private final ProtobufRecordDecoder<Scalars> scalars =
      createDecoder(Scalars.class, SCALARS_SCHEMA);

  /** All tries share a decoder, so a field that it kept from an earlier message would show. */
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

  @Property(tries = 500, seed = "2")
  void decodesEveryScalarType(@ForAll long seed, @ForAll String text)
      throws IOException, InvalidRecordException {
    Random random = new Random(seed);
    Scalars expected =
        new Scalars(
            random.nextLong() >>> 32,
            random.nextLong() >>> 1,
            random.nextLong() >>> 32,
            random.nextLong() >>> 1,
            random.nextInt(),
            random.nextLong(),
            random.nextBoolean(),
            random.nextFloat(),
            random.nextGaussian(),
            text + "\ufffd");
    byte[] message =
        encodeMessage(
            output -> {
              output.writeString(536_870_911, expected.text());
              output.writeUInt32(1, (int) expected.uint32());
              output.writeUInt64(2, expected.uint64());
              output.writeFixed32(3, (int) expected.fixed32());
              output.writeFixed64(4, expected.fixed64());
              output.writeSFixed32(5, expected.sfixed32());
              output.writeSFixed64(6, expected.sfixed64());
              output.writeBool(7, expected.flag());
              output.writeFloat(16, (float) expected.ratio());
              output.writeDouble(2048, expected.sum());
            });

    assertThat(decodeMessage(scalars, message)).isEqualTo(expected);
    assertThat(decodeMessage(scalars, new byte[0]))
        .isEqualTo(new Scalars(0, 0, 0, 0, 0, 0, false, 0, 0, ""));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 99, 100, 101, 10_000})
  void limitsGroupDepthLikeProtobufJava(int depth) throws IOException {
    ByteArrayOutputStream message = new ByteArrayOutputStream();
    message.write(encodeIntegers(1, 2, TIME, 4, 5));
    for (int level = 0; level < 2 * depth; level++)
      message.write(level < depth ? 6 << 3 | 3 : 6 << 3 | 4);

    Optional<Integers> record = decodeOrEmpty(message.toByteArray(), 0, message.size());

    assertThat(record).isEqualTo(decodeWithProtobufJava(message.toByteArray()));
    assertThat(record.isPresent()).isEqualTo(depth <= 100);
  }

  @Test
  void namesCauseAndDecodedFields() throws IOException {
    byte[] truncated = Arrays.copyOf(encodeIntegers(1, 2, TIME, 4, 5), 6);
    byte[] tooLarge = encodeMessage(output -> output.writeUInt64(2, -1));
    byte[] notUtf8 =
        encodeMessage(output -> output.writeBytes(536_870_911, ByteString.fromHex("ff")));

    assertThatThrownBy(() -> decodeMessage(integers, truncated))
        .hasMessage("malformed Protobuf (the message ends inside a field): id=1 group=2");
    assertThatThrownBy(() -> decodeMessage(scalars, tooLarge))
        .hasMessage("uint64=18446744073709551615 exceeds the range of long");
    assertThatThrownBy(() -> decodeMessage(scalars, notUtf8)).hasMessage("text is not valid UTF-8");
  }

  @Test
  void rejectsAbsentOptionalFieldUnlessNullable() {
    record Delta(long delta) {}
    assertThatThrownBy(
            () -> decodeMessage(createDecoder(Delta.class, INTEGERS_SCHEMA), new byte[0]))
        .isInstanceOf(InvalidRecordException.class)
        .hasMessage("delta is absent");
  }

  @Test
  void blamesTheJobForComponentOfAnotherType() {
    record Mistyped(long text) {}
    assertThatThrownBy(
            () -> decodeMessage(createDecoder(Mistyped.class, SCALARS_SCHEMA), new byte[0]))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("text is declared as STRING");
  }

  private static <T extends Record> ProtobufRecordDecoder<T> createDecoder(
      Class<T> type, ProtobufSchema schema) {
    return new ProtobufRecordDecoder<>(InputFormat.forRecord(type), schema);
  }

  private static <T> T decodeMessage(ProtobufRecordDecoder<T> decoder, byte[] message)
      throws InvalidRecordException {
    return decoder.decodeRecord(message, 0, message.length);
  }

  private Optional<Integers> decodeOrEmpty(byte[] bytes, int offset, int length) {
    try {
      return Optional.of(integers.decodeRecord(bytes, offset, length));
    } catch (InvalidRecordException _) {
      return Optional.empty();
    }
  }

  private static Optional<Integers> decodeWithProtobufJava(byte[] message) {
    try {
      UnknownFieldSet parsed = UnknownFieldSet.parseFrom(message);
      int group = (int) getLastVarint(parsed, 2);
      return Optional.of(
          new Integers(
              parsed.getField(5).getVarintList().isEmpty()
                  ? null
                  : CodedInputStream.decodeZigZag64(getLastVarint(parsed, 5)),
              getLastVarint(parsed, 1),
              group == 0 ? null : (long) group,
              getLastVarint(parsed, 3),
              CodedInputStream.decodeZigZag32((int) getLastVarint(parsed, 4))));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static long getLastVarint(UnknownFieldSet message, int number) {
    List<Long> values = message.getField(number).getVarintList();
    return values.isEmpty() ? 0 : values.getLast();
  }

  private interface FieldWriter {
    void writeFields(CodedOutputStream output) throws IOException;
  }

  private static byte[] encodeMessage(FieldWriter writer) throws IOException {
    ByteArrayOutputStream message = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(message, 64);
    writer.writeFields(output);
    output.flush();
    return message.toByteArray();
  }

  /** Returns a message with extra fields of every wire type, padded varints and damaged bytes. */
  private static byte[] createMutatedMessage(Random random) throws IOException {
    ByteArrayOutputStream message = new ByteArrayOutputStream();
    writeRandomFields(message, random);
    message.write(
        encodeIntegers(
            random.nextLong() >>> random.nextInt(64),
            random.nextBoolean() ? random.nextInt(8) : random.nextLong() >>> random.nextInt(64),
            TIME,
            random.nextLong() >>> random.nextInt(24, 64),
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

  private static byte[] encodeIntegers(long id, long group, long time, long count, long delta)
      throws IOException {
    return encodeMessage(
        output -> {
          output.writeInt64(1, id);
          output.writeInt64(2, group);
          output.writeInt64(3, time);
          output.writeInt64(4, count);
          output.writeSInt64(5, delta);
        });
  }
}
