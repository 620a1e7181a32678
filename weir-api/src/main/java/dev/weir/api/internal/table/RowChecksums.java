package dev.weir.api.internal.table;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.internal.change.ChangeCodecs;
import java.util.zip.CRC32C;

/**
 * The entries of a change stream's keys, which have a checksum in place of the row. An entry starts
 * with it, in a number whose low half is no partition. One of an earlier release has none.
 */
final class RowChecksums {
  /** The checksum of an entry without one, which differs from that of every row. */
  private static final int UNKNOWN = 0;

  private static final int MARKER = Integer.MAX_VALUE;

  private static final Codec<Integer> CHECKSUM_CODEC =
      Codecs.createCodec(ChangeCodecs.PRESENCE_CODEC.getSchema(), (_, _) -> {}, _ -> UNKNOWN);

  private RowChecksums() {}

  /** Returns {@code update} with checksums in place of its rows. */
  static <K, V> TableUpdate<K, Integer> convertUpdate(TableUpdate<K, V> update, Codec<V> rowCodec) {
    Integer checksum = update.row() == null ? null : computeChecksum(update.row(), rowCodec);
    RowImage<V> image = update.image();
    Integer imageChecksum = null;
    if (image != null && image.row() != null)
      imageChecksum = checksum == null ? computeChecksum(image.row(), rowCodec) : checksum;
    return new TableUpdate<>(
        update.kind(),
        update.key(),
        checksum,
        update.generation(),
        update.gapOffset(),
        image == null
            ? null
            : new RowImage<>(
                imageChecksum, image.transaction(), image.logPosition(), image.isKeyUpdate()));
  }

  static <K> TableSchema<K, Integer> createSchema(ChangeCodecs<K, ?> source) {
    return new TableSchema<>(source.originName(), source.keyCodec(), CHECKSUM_CODEC);
  }

  static Codec<StoredRow<Integer>> createEntryCodec(TableSchema<?, Integer> schema) {
    Codec<StoredRow<Integer>> rest = schema.createStateCodec();
    return Codecs.createCodec(
        rest.getSchema(),
        (entry, output) -> {
          Integer checksum = entry.row();
          if (checksum != null && checksum != UNKNOWN)
            output.writeVarLong(((long) checksum << Integer.SIZE) | MARKER);
          rest.writeValue(entry, output);
        },
        input -> {
          long header = input.readVarLong();
          if ((int) header != MARKER) return schema.readStoredRow(header, input);
          StoredRow<Integer> entry = rest.readValue(input);
          return new StoredRow<>(
              entry.partition(),
              entry.generation(),
              entry.offset(),
              (int) (header >>> Integer.SIZE),
              entry.unknownCause(),
              entry.origin());
        });
  }

  /**
   * The result is part of the saved format. That of a row is positive, and a checksum is its own.
   */
  @SuppressWarnings("ReferenceEquality")
  static <V> int computeChecksum(V row, Codec<V> rowCodec) {
    if (rowCodec == CHECKSUM_CODEC) return (Integer) row;
    ByteArrayOutput output = new ByteArrayOutput(64);
    rowCodec.writeValue(row, output);
    CRC32C checksum = new CRC32C();
    checksum.update(output.getArray(), 0, output.getLength());
    return Math.max(1, (int) (checksum.getValue() >>> 1));
  }
}
