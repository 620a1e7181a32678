package dev.weir.runtime.staging;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.publish.Chunk;
import dev.weir.runtime.publish.RowConverter;
import dev.weir.runtime.publish.StagedOutput;
import dev.weir.runtime.spill.SpillStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads the chunks of {@link RowChunkEncoder}.
 *
 * <p>Invariant: a combination holds about an eighth of the job's heap limit, and spills the rest.
 */
public record StagedRowConverter(
    StagedOutput stagedOutput, SpillStore spills, Executor readExecutor) implements RowConverter {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int TABLES_PER_LIMIT = 8;

  @Override
  public ChunkIterator encodeChunks(
      Sink sink, OutputSchema<?> stream, long checkpoint, ChunkIterator stagedChunks) {
    return convertChunks(sink, stream, checkpoint, stagedChunks);
  }

  /** Is {@link #encodeChunks} for a caller without an attempt. */
  public static ChunkIterator convertChunks(
      Sink sink, OutputSchema<?> stream, long checkpoint, ChunkIterator stagedChunks) {
    UpsertCodec<?> codec = new UpsertCodec<>(stream);
    ColumnValues values = codec.createDecodedRow();
    return new ChunkIterator() {
      // Null before the first chunk and after the last, while other shards use the heap.
      private @Nullable ChunkEncoder<ColumnValues> encoder;

      private ByteArrayOutput rows = new ByteArrayOutput(0);
      private int offset;

      @Override
      public byte @Nullable [] readChunk() throws IOException {
        if (!loadRows()) {
          encoder = null;
          return null;
        }
        if (encoder == null) encoder = sink.createEncoder(codec.getDecodedSchema(), checkpoint);
        ChunkEncoder<ColumnValues> target = encoder;
        do {
          target.appendRow(codec.decodeRow(rows.getArray(), offset, values));
          offset += UpsertCodec.getRowLength(rows.getArray(), offset);
        } while (target.getBufferedByteCount() < CHUNK_BYTES && loadRows());
        return target.finishChunk();
      }

      private boolean loadRows() throws IOException {
        if (offset < rows.getLength()) return true;
        byte[] chunk = stagedChunks.readChunk();
        offset = 0;
        if (chunk == null) rows = new ByteArrayOutput(0);
        else RowChunkEncoder.readRows(chunk, rows);
        return chunk != null;
      }
    };
  }

  @Override
  public List<StagedPart> combineParts(List<StagedPart> parts, long checkpoint) throws IOException {
    Map<Shard, List<StagedPart>> partsByShard =
        parts.stream()
            .collect(
                Collectors.groupingBy(StagedPart::shard, LinkedHashMap::new, Collectors.toList()));
    ResultWriter result = new ResultWriter(checkpoint);
    try {
      for (Map.Entry<Shard, List<StagedPart>> shard : partsByShard.entrySet()) {
        combineRows(
            stagedOutput.readChunks(shard.getValue(), readExecutor),
            checkpoint,
            (bytes, offset) -> result.appendRow(shard.getKey(), bytes, offset));
        result.finishChunk(shard.getKey());
      }
      result.storeChunks();
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
    return result.parts;
  }

  private void combineRows(ChunkIterator chunks, long checkpoint, ObjIntConsumer<byte[]> action)
      throws IOException {
    UpsertRuns runs = new UpsertRuns(spills, checkpoint);
    UpsertTable table = new UpsertTable();
    ByteArrayOutput rows = new ByteArrayOutput(0);
    long maxBytes =
        Math.min(spills.getBudget().getLimitBytes() / TABLES_PER_LIMIT, UpsertTable.MAX_BYTES);
    stagedOutput.addHeldBytes(maxBytes);
    try {
      for (byte[] chunk = chunks.readChunk(); chunk != null; chunk = chunks.readChunk()) {
        if (table.getByteCount() > maxBytes && !table.isEmpty()) {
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
    } finally {
      stagedOutput.addHeldBytes(-maxBytes);
    }
  }

  /** Stores the combined rows, one object at a time. */
  private final class ResultWriter {
    final List<StagedPart> parts = new ArrayList<>();
    private final long checkpoint;
    private final List<Chunk> chunks = new ArrayList<>();
    private final ByteArrayOutput rows = new ByteArrayOutput(0);
    private int rowCount;

    ResultWriter(long checkpoint) {
      this.checkpoint = checkpoint;
    }

    void appendRow(Shard shard, byte[] bytes, int offset) {
      rows.writeBytes(bytes, offset, UpsertCodec.getRowLength(bytes, offset));
      rowCount++;
      if (rows.getLength() >= CHUNK_BYTES) finishChunk(shard);
    }

    void finishChunk(Shard shard) {
      if (rowCount == 0) return;
      chunks.add(new Chunk(shard, RowChunkEncoder.takeChunk(rows), rowCount));
      rowCount = 0;
      if (Chunk.countBytes(chunks) >= stagedOutput.getObjectBytes()) storeChunks();
    }

    void storeChunks() {
      stagedOutput.addHeldBytes(Chunk.countBytes(chunks));
      try {
        parts.addAll(
            stagedOutput.storeChunks(() -> spills.createName(checkpoint, "combined"), chunks));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }
}
