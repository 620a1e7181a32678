package dev.weir.runtime.staging;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.publish.RowConverter;
import dev.weir.runtime.publish.StagedOutput;
import dev.weir.runtime.spill.SpillRefusedException;
import dev.weir.runtime.spill.SpillStore;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the chunks of {@link RowChunkEncoder}.
 *
 * <p>Invariant: a combination holds about an eighth of the job's heap limit. It never waits for
 * space in the snapshot store, which only its publication may free.
 */
public record StagedRowConverter(StagedOutput stagedOutput, SpillStore spills, Scheduler scheduler)
    implements RowConverter {
  static final int CHUNK_BYTES = 256 << 10;
  private static final int TABLES_PER_LIMIT = 8;

  /** With more passes over one shard, the work would grow with the square of the backlog. */
  private static final int MAX_PASS_COUNT = 4;

  private static final Logger LOG = LoggerFactory.getLogger(StagedRowConverter.class);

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
  public Optional<Combination> combineParts(
      List<StagedPart> parts, long checkpoint, boolean mayShorten) throws IOException {
    Map<Shard, List<StagedPart>> partsByShard =
        parts.stream()
            .collect(
                Collectors.groupingBy(StagedPart::shard, LinkedHashMap::new, Collectors.toList()));
    Map<Shard, UnstoredCombination> counters = new LinkedHashMap<>();
    partsByShard.forEach((shard, shardParts) -> counters.put(shard, createUnstored(shardParts)));
    // A range that is fixed tries the store again whenever its passes have doubled.
    for (long maxPassCount = MAX_PASS_COUNT; ; maxPassCount *= 2) {
      Optional<Combination> result = tryStoreRows(partsByShard, checkpoint);
      if (result.isEmpty()) result = tryCountRows(counters, maxPassCount);
      if (result.isPresent() || mayShorten) return result;
    }
  }

  private Optional<Combination> tryStoreRows(
      Map<Shard, List<StagedPart>> partsByShard, long checkpoint) throws IOException {
    SpillStore scratch = spills.createScratchStore();
    try {
      List<StagedPart> result =
          new StoredCombination(stagedOutput, scratch, checkpoint, computeMaxTableBytes())
              .combineShards(partsByShard, scheduler);
      scratch.deleteScratchObjects(
          result.stream().map(StagedPart::object).collect(Collectors.toSet()));
      return Optional.of(new Combination(result, Map.of()));
    } catch (SpillRefusedException refusal) {
      LOG.info(
          "Combining the upserts up to checkpoint {} without the snapshot store: {}",
          checkpoint,
          refusal.getMessage());
      scratch.deleteScratchObjects(Set.of());
      return Optional.empty();
    }
  }

  private static Optional<Combination> tryCountRows(
      Map<Shard, UnstoredCombination> counters, long maxPassCount) throws IOException {
    Map<Shard, Long> rowCounts = new LinkedHashMap<>();
    for (Map.Entry<Shard, UnstoredCombination> counter : counters.entrySet()) {
      OptionalLong rowCount = counter.getValue().countRows(maxPassCount);
      if (rowCount.isEmpty()) return Optional.empty();
      rowCounts.put(counter.getKey(), rowCount.getAsLong());
    }
    return Optional.of(new Combination(List.of(), rowCounts));
  }

  @Override
  public ChunkIterator readLastRows(List<StagedPart> shardParts) {
    return createUnstored(shardParts);
  }

  private UnstoredCombination createUnstored(List<StagedPart> shardParts) {
    return new UnstoredCombination(
        stagedOutput,
        () -> stagedOutput.openReader(shardParts, 1, scheduler).openChunks(shardParts),
        computeMaxTableBytes());
  }

  private long computeMaxTableBytes() {
    return Math.min(spills.getBudget().getLimitBytes() / TABLES_PER_LIMIT, UpsertTable.MAX_BYTES);
  }
}
