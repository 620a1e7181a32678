package dev.weir.runtime.publish;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.runtime.checkpoint.StagedPart;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads the rows that a job which combines checkpoints has staged. Thread-safe; methods block. */
public interface RowConverter {
  /**
   * The last row of each upsert key of some shards.
   *
   * @param parts the rows that are stored
   * @param unstoredRowCounts for the other shards, whose writers must call {@link #readLastRows}
   */
  record Combination(List<StagedPart> parts, Map<Shard, Long> unstoredRowCounts) {
    public static final Combination EMPTY = new Combination(List.of(), Map.of());
  }

  /** Returns the rows of {@code stagedChunks} as chunks of {@code sink} for {@code checkpoint}. */
  ChunkIterator encodeChunks(
      Sink sink, OutputSchema<?> stream, long checkpoint, ChunkIterator stagedChunks);

  /**
   * Stores the last row of each upsert key of each shard, in objects that are named for {@code
   * checkpoint}. If the store refuses a write, it only counts those rows.
   *
   * @return empty if that takes more than a few passes over {@code parts}, and {@code mayShorten}
   */
  Optional<Combination> combineParts(List<StagedPart> parts, long checkpoint, boolean mayShorten)
      throws IOException;

  /** Returns the last row of each upsert key in {@code shardParts}, and stores nothing. */
  ChunkIterator readLastRows(List<StagedPart> shardParts);
}
