package dev.weir.runtime.publish;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.Sink;
import dev.weir.runtime.checkpoint.StagedPart;
import java.io.IOException;
import java.util.List;

/** Reads the rows that a job which combines checkpoints has staged. Thread-safe; methods block. */
public interface RowConverter {
  /** Returns the rows of {@code stagedChunks} as chunks of {@code sink} for {@code checkpoint}. */
  ChunkIterator encodeChunks(
      Sink sink, OutputSchema<?> stream, long checkpoint, ChunkIterator stagedChunks);

  /**
   * Stores the last row of each upsert key of each shard, in objects that are named for {@code
   * checkpoint}, and returns their parts.
   */
  List<StagedPart> combineParts(List<StagedPart> parts, long checkpoint) throws IOException;
}
