package dev.weir.api.internal.table;

import dev.weir.api.JobHaltedException;
import dev.weir.api.RecordContext;
import dev.weir.api.TableChange;
import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The name and the encodings of one table. */
public record TableSchema<K, V>(String name, Codec<K> keyCodec, Codec<V> rowCodec) {
  /** Starts the name of each state that holds a table's rows. The table's name follows. */
  public static final String STATE_PREFIX = "table:";

  private static final String CONFLICT_ADVICE =
      "Copy the table to an input in which each key has one partition, and resume with a job that reads it under a new table name.";

  /** What an entry of a hash map adds to the size of its key and row. */
  private static final int ENTRY_BYTES = 64;

  /** The partition of a key that has deletions in several partitions, and no row in any. */
  private static final int SEVERAL_PARTITIONS = -1;

  /** A stored row starts with one number, of its partition, this flag and its generation. */
  private static final long DELETION_FLAG = 1L << Integer.SIZE;

  private static final int GENERATION_SHIFT = Integer.SIZE + 1;
  private static final List<TableUpdate.Kind> UPDATE_KINDS = List.of(TableUpdate.Kind.values());

  /** In that number, marks a second one with the offset and the {@link UnknownCause}. */
  private static final int OFFSET_FLAG = Integer.MIN_VALUE;

  private static final int UNKNOWN_CAUSE_BITS = 2;

  /** In place of the cause, marks that a {@link RowOrigin} follows. An unknown row has none. */
  private static final int ORIGIN_CODE = 3;

  /** The tags of an update's {@link RowImage}. */
  private static final int HAS_IMAGE = 1;

  private static final int HAS_IMAGE_ROW = 2;

  private static final List<UnknownCause> UNKNOWN_CAUSES =
      List.of(UnknownCause.EXPIRED, UnknownCause.INVALID);

  public TableSchema {
    Codecs.checkKeyCodec(keyCodec);
  }

  String getStateName() {
    return STATE_PREFIX + name;
  }

  /**
   * The codec reads no earlier schema: a new component would be 0 or null in saved rows, whatever
   * the source has.
   */
  Codec<StoredRow<V>> createStateCodec() {
    return Codecs.createCodec(
        "table-row/1<%s|%s>".formatted(keyCodec.getSchema(), rowCodec.getSchema()),
        this::writeStoredRow,
        input -> readStoredRow(input.readVarLong(), input));
  }

  private void writeStoredRow(StoredRow<V> stored, BinaryOutput output) {
    V row = stored.row();
    output.writeVarLong(
        Integer.toUnsignedLong(stored.partition() | OFFSET_FLAG)
            | (row == null ? DELETION_FLAG : 0)
            | (stored.generation() << GENERATION_SHIFT));
    if (stored.partition() != SEVERAL_PARTITIONS) {
      boolean hasOrigin = !stored.origin().equals(RowOrigin.UNKNOWN);
      output.writeVarLong(
          (stored.offset() << UNKNOWN_CAUSE_BITS)
              | (hasOrigin ? ORIGIN_CODE : encodeUnknownCause(stored.unknownCause())));
      if (hasOrigin) stored.origin().writeOrigin(output);
    }
    if (row != null) rowCodec.writeValue(row, output);
  }

  StoredRow<V> readStoredRow(long header, BinaryInput input) {
    int partition = (int) header;
    boolean hasOffset = partition != SEVERAL_PARTITIONS && (partition & OFFSET_FLAG) != 0;
    long offsetAndCause = hasOffset ? input.readVarLong() : 0;
    int code = (int) (offsetAndCause & ((1 << UNKNOWN_CAUSE_BITS) - 1));
    RowOrigin origin = code == ORIGIN_CODE ? RowOrigin.readOrigin(input) : RowOrigin.UNKNOWN;
    return new StoredRow<>(
        hasOffset ? partition & ~OFFSET_FLAG : partition,
        header >>> GENERATION_SHIFT,
        offsetAndCause >>> UNKNOWN_CAUSE_BITS,
        (header & DELETION_FLAG) != 0 ? null : rowCodec.readValue(input),
        code == ORIGIN_CODE ? null : decodeUnknownCause(code),
        origin);
  }

  static int encodeUnknownCause(@Nullable UnknownCause cause) {
    return cause == null ? 0 : UNKNOWN_CAUSES.indexOf(cause) + 1;
  }

  static @Nullable UnknownCause decodeUnknownCause(int code) {
    return code == 0 ? null : UNKNOWN_CAUSES.get(code - 1);
  }

  /**
   * Returns what replaces {@code previous} after {@code change}, which is the current record of
   * {@code context}. Halts the job if the result would depend on the order between two partitions.
   */
  StoredRow<V> computeStoredRow(
      @Nullable StoredRow<V> previous, TableUpdate<K, V> change, RecordContext<?> context) {
    return computeStoredRow(previous, change, context, CONFLICT_ADVICE);
  }

  StoredRow<V> computeStoredRow(
      @Nullable StoredRow<V> previous,
      TableUpdate<K, V> change,
      RecordContext<?> context,
      String conflictAdvice) {
    int partition = context.getPartition();
    if (!hasHadRow(previous) && change.kind() == TableUpdate.Kind.ZERO_KEY_DELETION) {
      throw new JobHaltedException(
          ("Job halted before partition=%s/%d offset=%d: the record deletes a key of 0 or empty text, which has never had a row. Debezium writes that if a table's REPLICA IDENTITY lacks the primary key, so the deleted row is unknown."
                  + " Set it to DEFAULT or FULL, take a new snapshot into an empty topic, and start a new job on it. If the key is real, write a tombstone for it, and resume once compaction has removed the record.")
              .formatted(name, partition, context.getOffset()));
    }
    if (previous == null || previous.partition() == partition)
      return new StoredRow<>(
          partition,
          change.generation(),
          context.getOffset(),
          change.row(),
          null,
          computeOrigin(previous, change, context));
    if (previous.row() == null && change.row() == null)
      return new StoredRow<>(SEVERAL_PARTITIONS, 0, 0, null, null);
    String conflict =
        previous.row() == null
            ? "a deletion from another partition"
            : "a row from partition " + previous.partition();
    throw new JobHaltedException(
        "Job halted before partition=%s/%d offset=%d: the key %s has %s, and the order between partitions is unknown. %s"
            .formatted(
                name, partition, context.getOffset(), change.key(), conflict, conflictAdvice));
  }

  /** Halts the job if {@code change} deletes one of two rows that its key has in the database. */
  private RowOrigin computeOrigin(
      @Nullable StoredRow<V> previous, TableUpdate<K, V> change, RecordContext<?> context) {
    RowImage<V> image = change.image();
    if (change.row() != null) {
      if (image == null) return RowOrigin.UNKNOWN;
      if (previous == null || previous.row() == null) return RowOrigin.createFirst(image);
      boolean mayHaveMissedDelete =
          previous.generation() < change.generation() || previous.offset() <= change.gapOffset();
      if (mayHaveMissedDelete && image.row() != null && !image.isKeyUpdate())
        return RowOrigin.createFirst(image);
      return previous
          .origin()
          .applyWrite(
              image, () -> computeChecksum(previous.row()), () -> computeChecksum(change.row()));
    }
    if (image == null
        || previous == null
        || !previous.origin().hasRowAfterDelete(image, () -> computeChecksum(image.row())))
      return hasHadRow(previous) ? RowOrigin.UNKNOWN : RowOrigin.NO_ROW;
    throw new JobHaltedException(
        ("Job halted before partition=%s/%d offset=%d: the record deletes a key that its transaction has inserted over another row, as with a deferrable primary key, so the input has lost one of the two rows."
                + " Take a new snapshot into an empty topic, read it in a new job or under a new table name, and make the key NOT DEFERRABLE.")
            .formatted(name, context.getPartition(), context.getOffset()));
  }

  private static boolean hasHadRow(@Nullable StoredRow<?> stored) {
    return stored != null && (stored.row() != null || !stored.origin().equals(RowOrigin.NO_ROW));
  }

  private int computeChecksum(@Nullable V row) {
    return RowChecksums.computeChecksum(Objects.requireNonNull(row), rowCodec);
  }

  /**
   * Returns what replaces {@code previous} after {@code reread}, or null if it stays. A row that an
   * earlier reread has deleted never returns, although another replica may still have its record.
   */
  @Nullable StoredRow<V> computeRereadRow(
      @Nullable StoredRow<V> previous, TableUpdate<K, V> reread, RecordContext<?> context) {
    int partition = context.getPartition();
    if (previous != null && previous.partition() != partition) return null;
    if (mayHaveMissedChange(previous, reread)) {
      // An unconfirmed row is deleted, which is right only if a new load would be right too.
      return reread.kind() == TableUpdate.Kind.FIRST_LOAD_INVALID
          ? null
          : new StoredRow<>(partition, reread.generation(), 0, null, UnknownCause.INVALID);
    }
    if (previous == null) return null;
    if (previous.row() == null) return previous.withGeneration(reread.generation() + 1);
    if (previous.generation() < reread.generation()) return null;
    return previous.withGeneration(
        reread.generation() + (reread.kind() == TableUpdate.Kind.REREAD_DELETION ? 0 : 1));
  }

  /**
   * Returns whether a gap between {@code previous} and an invalid record may have changed the key.
   * It has not if the reread has seen an earlier record of the key, which compaction removes first.
   */
  private boolean mayHaveMissedChange(@Nullable StoredRow<V> previous, TableUpdate<K, V> reread) {
    return reread.gapOffset() != TableUpdate.NO_GAP
        && (previous == null
            || (previous.offset() <= reread.gapOffset()
                && previous.generation() <= reread.generation()));
  }

  @SuppressWarnings("EnumOrdinal") // All workers run one version, and no update is saved.
  void writeUpdate(TableUpdate<K, V> update, BinaryOutput output) {
    keyCodec.writeValue(update.key(), output);
    output.writeByte(update.kind().ordinal());
    output.writeVarLong(update.generation());
    output.writeVarLong(update.gapOffset() + 1);
    V row = update.row();
    if (row != null) rowCodec.writeValue(row, output);
    RowImage<V> image = update.image();
    output.writeByte(image == null ? 0 : image.row() == null ? HAS_IMAGE : HAS_IMAGE_ROW);
    if (image == null) return;
    if (row == null && image.row() != null) rowCodec.writeValue(image.row(), output);
    output.writeString(image.transaction());
    output.writeVarLong(image.logPosition() + 1);
    output.writeByte(image.isKeyUpdate() ? 1 : 0);
  }

  TableUpdate<K, V> readUpdate(BinaryInput input) {
    K key = keyCodec.readValue(input);
    TableUpdate.Kind kind = UPDATE_KINDS.get(input.readByte());
    long generation = input.readVarLong();
    long gapOffset = input.readVarLong() - 1;
    V row = kind == TableUpdate.Kind.ROW ? rowCodec.readValue(input) : null;
    int imageTag = input.readByte();
    V imageRow = imageTag != HAS_IMAGE_ROW ? null : row == null ? rowCodec.readValue(input) : row;
    RowImage<V> image =
        imageTag == 0
            ? null
            : new RowImage<>(
                imageRow, input.readString(), input.readVarLong() - 1, input.readByte() != 0);
    return new TableUpdate<>(kind, key, row, generation, gapOffset, image);
  }

  void writeChange(TableChange<K, V> change, BinaryOutput output) {
    keyCodec.writeValue(change.key(), output);
    V row = change.row();
    output.writeByte(row == null ? 0 : 1);
    if (row != null) rowCodec.writeValue(row, output);
  }

  TableChange<K, V> readChange(BinaryInput input) {
    K key = keyCodec.readValue(input);
    return input.readByte() == 0
        ? TableChange.createDeletion(key)
        : new TableChange<>(key, rowCodec.readValue(input));
  }

  /** Returns the size that counts toward a memory limit. */
  long measureEntry(K key, @Nullable V row) {
    ByteArrayOutput output = new ByteArrayOutput(ENTRY_BYTES);
    keyCodec.writeValue(key, output);
    if (row != null) rowCodec.writeValue(row, output);
    return ENTRY_BYTES + (long) output.getLength();
  }

  /** Returns an object that equals that of another key exactly if their encodings are equal. */
  @SuppressWarnings("ReferenceEquality")
  public Object createLookupKey(K key) {
    Objects.requireNonNull(key, "The key of a table lookup is null");
    if (keyCodec == Codecs.LONG || keyCodec == Codecs.STRING) return key;
    ByteArrayOutput output = new ByteArrayOutput(16);
    keyCodec.writeValue(key, output);
    return ByteBuffer.wrap(output.getArray(), 0, output.getLength());
  }
}
