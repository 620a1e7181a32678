package dev.weir.api.internal.operator;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.Codec;
import org.jspecify.annotations.Nullable;

/**
 * A value of a {@link RecordBuffer}. It is stored as the signed varint {@link #lead} and the
 * record.
 */
sealed interface StoredRecord<T> {
  /** Returns the record's time minus its watermark, which may have overflowed. */
  long lead();

  T decodeRecord();

  /** A record that was read from state. */
  record Decoded<T>(long lead, T record) implements StoredRecord<T> {
    @Override
    public T decodeRecord() {
      return record;
    }
  }

  /** A record of a batch, which is decoded only if an operator needs its fields. */
  final class Encoded<T> implements StoredRecord<T> {
    final BufferKey key;
    private final long lead;
    private final Codec<T> codec;
    private final byte[] bytes;
    private final int offset;
    private final int length;
    private @Nullable T record;

    Encoded(BufferKey key, long lead, Codec<T> codec, byte[] bytes, int offset, int length) {
      this.key = key;
      this.lead = lead;
      this.codec = codec;
      this.bytes = bytes;
      this.offset = offset;
      this.length = length;
    }

    long getTime() {
      return key.time();
    }

    @Override
    public long lead() {
      return lead;
    }

    @Override
    public T decodeRecord() {
      if (record == null) {
        ByteArrayInput input = new ByteArrayInput(bytes);
        input.setPosition(offset);
        record = codec.readValue(input);
        if (input.getPosition() != offset + length) {
          throw new IllegalStateException(
              "The codec " + codec.getSchema() + " did not read exactly the bytes that it wrote");
        }
      }
      return record;
    }
  }

  /** An upgrade that changes {@code parameters} is refused for state that has this codec. */
  @SuppressWarnings("ReferenceEquality") // An adapted codec may write other bytes.
  static <T> Codec<StoredRecord<T>> createCodec(String parameters, Codec<T> recordCodec) {
    return new WrapperCodec<T, StoredRecord<T>>(
        parameters + ":",
        recordCodec,
        (stored, codec, output) -> {
          output.writeSignedVarLong(stored.lead());
          if (stored instanceof Encoded<T> encoded && encoded.codec == codec) {
            output.writeBytes(encoded.bytes, encoded.offset, encoded.length);
          } else {
            codec.writeValue(stored.decodeRecord(), output);
          }
        },
        (codec, input) -> new Decoded<>(input.readSignedVarLong(), codec.readValue(input)));
  }
}
