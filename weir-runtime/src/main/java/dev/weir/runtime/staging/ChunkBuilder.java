package dev.weir.runtime.staging;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.Shard;
import dev.weir.runtime.publish.Chunk;
import dev.weir.state.KeyGroups;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the rows of one stream and checkpoint into chunks. A row's shard follows from the hash
 * that the shuffle uses, so a task that is keyed by the same value writes to few shards, unless the
 * sink has its own partitioner.
 */
final class ChunkBuilder<T> {
  private static final int MIN_CHUNK_BYTES = 256 << 10;

  /**
   * A sink may need a round trip for each chunk (journal/scale.md). This size stays below Kafka's
   * default limit of a batch, even if the rows do not compress.
   */
  private static final int MAX_CHUNK_BYTES = 960 << 10;

  /** The encoders share this size, so a task that writes to many shards has smaller chunks. */
  private static final int BUFFER_BYTES = 2 << 20;

  /** Below this size, a task's rows without a key cost less than a commit's work for a shard. */
  private static final int SPARSE_BYTES = 16 << 10;

  private static final int SPARSE_SHARD_COUNT = 4;

  /** The heap of an encoder without rows: about 30 small objects, and its first buffers. */
  private static final int ENCODER_BYTES = 3 << 10;

  private static final int ENCODER_BYTES_PER_COLUMN = 96;

  private final EncoderFactory encoderFactory;
  private final OutputSchema<T> schema;
  private final long checkpoint;
  private final @Nullable Column<T> shardColumn;

  /** The index of {@link #shardColumn} if it is an integer of {@link ColumnValues}, or -1. */
  private final int shardValueIndex;

  private final EncoderFactory.@Nullable Partitioner<T> partitioner;
  private final int taskShard;
  private final @Nullable ChunkEncoder<T>[] encoders;
  private final int[] rowCounts;

  /** The largest size of each encoder's buffer, which does not shrink after a chunk. */
  private final int[] bufferSizes;

  private final ByteArrayOutput key = new ByteArrayOutput(0);
  private List<Chunk> chunks = new ArrayList<>();
  private long byteCount;
  private int encoderCount;
  private int chunkBytes;

  /** Creates a builder that sends rows without a key column to {@code taskShard}. */
  @SuppressWarnings("unchecked")
  ChunkBuilder(
      EncoderFactory encoderFactory,
      OutputSchema<T> schema,
      long checkpoint,
      int shardCount,
      int taskShard) {
    this.encoderFactory = encoderFactory;
    this.schema = schema;
    this.checkpoint = checkpoint;
    this.taskShard = taskShard;
    shardColumn =
        schema.keyColumns().isEmpty() || shardCount == 1 ? null : schema.keyColumns().getFirst();
    shardValueIndex =
        shardColumn instanceof Column.OfLong ? ColumnValues.findIndex(shardColumn) : -1;
    partitioner =
        shardColumn == null ? null : encoderFactory.createPartitioner(schema).orElse(null);
    encoders = (ChunkEncoder<T>[]) new ChunkEncoder<?>[shardCount];
    rowCounts = new int[shardCount];
    bufferSizes = new int[shardCount];
  }

  /** Adds a row, and returns the size of the chunk that it completed, or 0. */
  int appendRow(T row) {
    int shard = shardColumn == null ? taskShard : findShard(shardColumn, row);
    ChunkEncoder<T> encoder = encoders[shard];
    if (encoder == null) {
      encoder = encoderFactory.createEncoder(schema, checkpoint);
      encoders[shard] = encoder;
      byteCount += countEncoderBytes();
      chunkBytes = Math.clamp(BUFFER_BYTES / ++encoderCount, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    }
    encoder.appendRow(row);
    rowCounts[shard]++;
    int bufferedBytes = encoder.getBufferedByteCount();
    if (bufferedBytes > bufferSizes[shard]) {
      byteCount += bufferedBytes - bufferSizes[shard];
      bufferSizes[shard] = bufferedBytes;
    }
    return bufferedBytes >= chunkBytes ? finishChunk(shard) : 0;
  }

  /** Returns the heap that the chunks and the encoders take. */
  long getByteCount() {
    return byteCount;
  }

  /** Completes the chunks of all buffered rows, frees the buffers, and returns the chunks' size. */
  long finishChunks() {
    long finishedBytes = 0;
    for (int shard = 0; shard < encoders.length; shard++) {
      if (rowCounts[shard] > 0) finishedBytes += finishChunk(shard);
      encoders[shard] = null;
      byteCount -= bufferSizes[shard];
      bufferSizes[shard] = 0;
    }
    byteCount -= encoderCount * countEncoderBytes();
    encoderCount = 0;
    return finishedBytes;
  }

  private long countEncoderBytes() {
    return ENCODER_BYTES + (long) ENCODER_BYTES_PER_COLUMN * schema.format().columns().size();
  }

  /** Removes all rows, and returns their chunks. */
  List<Chunk> takeChunks() {
    finishChunks();
    List<Chunk> takenChunks = chunks;
    chunks = new ArrayList<>();
    byteCount = 0;
    return takenChunks;
  }

  /**
   * Moves a task's few rows without a key to a shard that other tasks use too.
   *
   * @param allChunks all of the task's rows of the checkpoint, so that they keep their order
   */
  List<Chunk> gatherSparseChunks(List<Chunk> allChunks) {
    if (shardColumn != null || Chunk.countBytes(allChunks) >= SPARSE_BYTES) return allChunks;
    int index = taskShard - taskShard % Math.ceilDiv(encoders.length, SPARSE_SHARD_COUNT);
    return allChunks.stream()
        .map(chunk -> new Chunk(new Shard(schema.name(), index), chunk.bytes(), chunk.rowCount()))
        .toList();
  }

  private int finishChunk(int shard) {
    byte[] bytes = Objects.requireNonNull(encoders[shard]).finishChunk();
    chunks.add(new Chunk(new Shard(schema.name(), shard), bytes, rowCounts[shard]));
    rowCounts[shard] = 0;
    byteCount += bytes.length;
    return bytes.length;
  }

  private int findShard(Column<T> column, T row) {
    long hash =
        shardValueIndex < 0
            ? hashValue(column, row)
            : KeyGroups.hashLongKey(((ColumnValues) row).numbers[shardValueIndex]);
    if (partitioner == null) return KeyGroups.getOwnerIndex(hash, encoders.length);
    int splitCount = partitioner.splitCount();
    return partitioner.function().applyAsInt(row) * splitCount
        + KeyGroups.getOwnerIndex(hash, splitCount);
  }

  private long hashValue(Column<T> column, T row) {
    return switch (column) {
      case Column.OfLong<T> longs -> KeyGroups.hashLongKey(longs.getter().applyAsLong(row));
      case Column.OfString<T> strings -> hashText(strings.getter().apply(row));
      // A key must never move to another shard, and -0.0 has always shared that of 0.0.
      case Column.OfDouble<T> doubles ->
          hashText(Double.toString(doubles.getter().applyAsDouble(row) + 0.0));
      case Column.OfBoolean<T> booleans -> hashText(Boolean.toString(booleans.getter().test(row)));
    };
  }

  private long hashText(String text) {
    key.truncateTo(0);
    key.writeString(text);
    return KeyGroups.hashKey(key.getArray(), 0, key.getLength());
  }
}
