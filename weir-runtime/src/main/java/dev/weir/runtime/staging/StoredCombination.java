package dev.weir.runtime.staging;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Shard;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.publish.Chunk;
import dev.weir.runtime.publish.PartReader;
import dev.weir.runtime.publish.StagedOutput;
import dev.weir.runtime.spill.SpillStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/**
 * Stores the last row of each upsert key, one object at a time. It reads its input once, and spills
 * the keys that exceed {@code maxTableBytes}. Not thread-safe; blocks.
 */
final class StoredCombination {
  private final StagedOutput stagedOutput;
  private final SpillStore spills;
  private final long checkpoint;
  private final long maxTableBytes;
  private final List<StagedPart> resultParts = new ArrayList<>();
  private final List<Chunk> resultChunks = new ArrayList<>();
  private final ByteArrayOutput resultRows = new ByteArrayOutput(0);
  private int rowCount;
  private long chunkBytes;

  StoredCombination(
      StagedOutput stagedOutput, SpillStore spills, long checkpoint, long maxTableBytes) {
    this.stagedOutput = stagedOutput;
    this.spills = spills;
    this.checkpoint = checkpoint;
    this.maxTableBytes = maxTableBytes;
  }

  List<StagedPart> combineShards(Map<Shard, List<StagedPart>> partsByShard, Scheduler scheduler)
      throws IOException {
    PartReader reader =
        stagedOutput.openReader(
            partsByShard.values().stream().flatMap(List::stream).toList(), 1, scheduler);
    stagedOutput.addHeldBytes(maxTableBytes);
    try {
      for (Map.Entry<Shard, List<StagedPart>> shard : partsByShard.entrySet()) {
        combineRows(
            reader.openChunks(shard.getValue()),
            (bytes, offset) -> appendRow(shard.getKey(), bytes, offset));
        finishChunk(shard.getKey());
      }
      storeChunks();
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    } finally {
      stagedOutput.addHeldBytes(-maxTableBytes);
    }
    return resultParts;
  }

  private void combineRows(ChunkIterator chunks, ObjIntConsumer<byte[]> action) throws IOException {
    UpsertRuns runs = new UpsertRuns(spills, checkpoint);
    UpsertTable table = new UpsertTable();
    ByteArrayOutput rows = new ByteArrayOutput(0);
    for (byte[] chunk = chunks.readChunk(); chunk != null; chunk = chunks.readChunk()) {
      if (table.getByteCount() > maxTableBytes && !table.isEmpty()) {
        runs.spillTable(table);
        table = new UpsertTable();
      }
      RowChunkEncoder.readRows(chunk, rows);
      table.putRows(rows);
    }
    if (runs.isEmpty()) {
      table.drainRows(action);
    } else {
      runs.spillTable(table);
      runs.drainRows(action);
    }
  }

  private void appendRow(Shard shard, byte[] bytes, int offset) {
    resultRows.writeBytes(bytes, offset, UpsertCodec.getRowLength(bytes, offset));
    rowCount++;
    if (resultRows.getLength() >= StagedRowConverter.CHUNK_BYTES) finishChunk(shard);
  }

  private void finishChunk(Shard shard) {
    if (rowCount == 0) return;
    resultChunks.add(new Chunk(shard, RowChunkEncoder.takeChunk(resultRows), rowCount));
    rowCount = 0;
    chunkBytes += resultChunks.getLast().bytes().length;
    if (chunkBytes >= stagedOutput.getObjectBytes()) storeChunks();
  }

  private void storeChunks() {
    stagedOutput.addHeldBytes(Chunk.countBytes(resultChunks));
    chunkBytes = 0;
    try {
      resultParts.addAll(
          stagedOutput.storeChunks(
              bytes -> spills.writeObject(checkpoint, "combined", bytes), resultChunks));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
