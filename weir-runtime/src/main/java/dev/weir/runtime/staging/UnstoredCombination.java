package dev.weir.runtime.staging;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.runtime.publish.StagedOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The last row of each upsert key of one shard, for a snapshot store that has no room. It reads its
 * input once for each range of key hashes whose rows fit into {@code maxTableBytes}. Not
 * thread-safe; blocks.
 *
 * <p>Invariant: the passes so far have covered exactly the unsigned hashes below {@link
 * #startHash}.
 */
final class UnstoredCombination implements ChunkIterator {
  private static final long HASH_COUNT = 1L << Integer.SIZE;

  /** A smaller table is mostly overhead, and would get a pass for each key. */
  private static final long MIN_TABLE_BYTES = 1 << 10;

  private final StagedOutput stagedOutput;
  private final Supplier<ChunkIterator> input;
  private final long maxTableBytes;
  private final Queue<byte[]> chunks = new ArrayDeque<>();
  private long startHash;
  private long rangeSize = HASH_COUNT;
  private long rowCount;
  private long passCount;

  UnstoredCombination(
      StagedOutput stagedOutput, Supplier<ChunkIterator> input, long maxTableBytes) {
    this.stagedOutput = stagedOutput;
    this.input = input;
    this.maxTableBytes = Math.max(MIN_TABLE_BYTES, maxTableBytes);
  }

  /** Consumes the rows. Is empty if they take more passes in all; a later call continues. */
  OptionalLong countRows(long maxPassCount) throws IOException {
    for (; startHash < HASH_COUNT && passCount < maxPassCount; passCount++)
      readNextRange().drainRows((_, _) -> rowCount++);
    return startHash < HASH_COUNT ? OptionalLong.empty() : OptionalLong.of(rowCount);
  }

  @Override
  public byte @Nullable [] readChunk() throws IOException {
    while (chunks.isEmpty() && startHash < HASH_COUNT) {
      ByteArrayOutput rows = new ByteArrayOutput(0);
      readNextRange()
          .drainRows(
              (bytes, offset) -> {
                rows.writeBytes(bytes, offset, UpsertCodec.getRowLength(bytes, offset));
                if (rows.getLength() >= StagedRowConverter.CHUNK_BYTES)
                  chunks.add(RowChunkEncoder.takeChunk(rows));
              });
      if (rows.getLength() > 0) chunks.add(RowChunkEncoder.takeChunk(rows));
    }
    return chunks.poll();
  }

  private UpsertTable readNextRange() throws IOException {
    UpsertTable table = new UpsertTable();
    ByteArrayOutput rows = new ByteArrayOutput(0);
    ChunkIterator stagedChunks = input.get();
    stagedOutput.addHeldBytes(maxTableBytes);
    try {
      for (byte[] chunk = stagedChunks.readChunk();
          chunk != null;
          chunk = stagedChunks.readChunk()) {
        RowChunkEncoder.readRows(chunk, rows);
        for (int offset = 0;
            offset < rows.getLength();
            offset += UpsertCodec.getRowLength(rows.getArray(), offset)) {
          putIfInRange(table, rows.getArray(), offset);
          if (table.getByteCount() > maxTableBytes && table.getKeyCount() > 1 && rangeSize > 1)
            table = halveRange(table);
        }
      }
    } finally {
      stagedOutput.addHeldBytes(-maxTableBytes);
    }
    startHash += rangeSize;
    // A cluster of hashes must not narrow all later ranges.
    if (table.getByteCount() < maxTableBytes / 4 || table.isEmpty()) rangeSize *= 2;
    return table;
  }

  private UpsertTable halveRange(UpsertTable table) {
    rangeSize /= 2;
    UpsertTable half = new UpsertTable();
    table.drainRows((bytes, offset) -> putIfInRange(half, bytes, offset));
    return half;
  }

  private void putIfInRange(UpsertTable table, byte[] bytes, int offset) {
    int hash = UpsertCodec.hashKey(bytes, offset);
    long distance = Integer.toUnsignedLong(hash) - startHash;
    if (distance >= 0 && distance < rangeSize) table.putRow(hash, bytes, offset);
  }
}
