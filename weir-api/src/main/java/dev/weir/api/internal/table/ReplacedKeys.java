package dev.weir.api.internal.table;

import dev.weir.api.JobHaltedException;
import dev.weir.api.RecordContext;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.internal.change.ChangeCodecs;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import org.jspecify.annotations.Nullable;

/**
 * Detects the delete of a key's old row that follows the insert of its new one; see {@link
 * RowImage}. An insert over a row proves nothing alone, because a producer may repeat its changes.
 */
final class ReplacedKeys<K, V> {
  /** An insert of a key that had another row, whose checksum was {@code oldChecksum}. */
  private record Insert(long offset, String transaction, int oldChecksum) {}

  private static final Codec<Insert> INSERT_CODEC =
      Codecs.createCodec(
          "replacing-insert/1",
          (insert, output) -> {
            output.writeVarLong(insert.offset());
            output.writeString(insert.transaction());
            output.writeInt(insert.oldChecksum());
          },
          input -> new Insert(input.readVarLong(), input.readString(), input.readInt()));

  private final ChangeCodecs<K, V> source;
  private final MapState<K, Insert> inserts;

  ReplacedKeys(StateRegistry registry, ChangeCodecs<K, V> source) {
    this.source = source;
    inserts = registry.declareMapState("replacing-inserts", source.keyCodec(), INSERT_CODEC);
  }

  void prefetchKey(TableUpdate<K, V> update) {
    if (update.image() != null && update.row() == null) inserts.prefetchValue(update.key());
  }

  /** Halts if {@code update} deletes the row that the insert of {@code previous} has replaced. */
  void checkUpdate(
      TableUpdate<K, V> update, @Nullable StoredRow<Integer> previous, RecordContext<?> context) {
    RowImage<V> image = update.image();
    if (image == null || previous == null || previous.row() == null) return;
    K key = update.key();
    int checksum = RowChecksums.computeChecksum(image.row(), source.rowCodec());
    if (update.row() != null) {
      if (checksum != previous.row())
        inserts.putValue(key, new Insert(context.getOffset(), image.transaction(), previous.row()));
      return;
    }
    Insert insert = inserts.getValue(key);
    if (insert == null) return;
    inserts.removeValue(key);
    if (!insert.equals(new Insert(previous.offset(), image.transaction(), checksum))) return;
    throw new JobHaltedException(
        ("Job halted before partition=%s/%d offset=%d: the record deletes a key's old row after offset=%d has inserted its new one, as with a deferrable primary key, so the input has lost that row."
                + " Take a new snapshot into an empty topic, start a new job on it, and make the key NOT DEFERRABLE.")
            .formatted(
                source.originName(), context.getPartition(), context.getOffset(), insert.offset()));
  }
}
