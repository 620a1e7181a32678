package dev.weir.runtime.publish;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Shard;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.table.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Packs one worker's chunks into objects, and reads them back for publication: from memory if this
 * worker packed them. Thread-safe.
 */
public final class StagedOutput {
  private static final int OBJECT_BYTES = 8 << 20;
  private static final Comparator<Chunk> SHARD_ORDER =
      Comparator.comparing((Chunk chunk) -> chunk.shard().stream())
          .thenComparingInt(chunk -> chunk.shard().index());

  private final ObjectStore objects;
  private final Retrier retrier;
  private final Map<String, byte[]> unpublishedObjects = new ConcurrentHashMap<>();

  public StagedOutput(ObjectStore objects, Retrier retrier) {
    this.objects = objects;
    this.retrier = retrier;
  }

  /** Divides chunks into the contents of objects. Each shard's chunks keep their order. */
  public static List<List<Chunk>> groupChunks(List<Chunk> chunks) {
    List<List<Chunk>> groups = new ArrayList<>();
    long groupBytes = OBJECT_BYTES;
    for (Chunk chunk : chunks.stream().sorted(SHARD_ORDER).toList()) {
      if (groupBytes >= OBJECT_BYTES) {
        groups.add(new ArrayList<>());
        groupBytes = 0;
      }
      groups.getLast().add(chunk);
      groupBytes += Integer.BYTES + chunk.bytes().length;
    }
    return groups;
  }

  /** Stores one group of chunks, under {@code firstName} or the name of a later try. Blocks. */
  public List<StagedPart> uploadObject(String firstName, List<Chunk> chunks) throws IOException {
    ByteBuffer buffer =
        ByteBuffer.allocate(
            chunks.stream().mapToInt(chunk -> Integer.BYTES + chunk.bytes().length).sum());
    chunks.forEach(chunk -> buffer.putInt(chunk.bytes().length).put(chunk.bytes()));
    String name = retrier.uploadObject(objects, firstName, buffer.array());
    unpublishedObjects.put(name, buffer.array());
    List<StagedPart> parts = new ArrayList<>();
    for (int index = 0, offset = 0; index < chunks.size(); offset += parts.getLast().length()) {
      Shard shard = chunks.get(index).shard();
      int length = 0;
      long rowCount = 0;
      for (; index < chunks.size() && chunks.get(index).shard().equals(shard); index++) {
        length += Integer.BYTES + chunks.get(index).bytes().length;
        rowCount += chunks.get(index).rowCount();
      }
      int checksum = Checksums.computeChecksum(buffer.array(), offset, length);
      parts.add(new StagedPart(shard, name, offset, length, checksum, rowCount));
    }
    return parts;
  }

  public void releasePublished(long publishedCheckpoint) {
    unpublishedObjects
        .keySet()
        .removeIf(name -> ObjectNames.parseCheckpoint(name).orElseThrow() <= publishedCheckpoint);
  }

  /** Drops all objects from memory if they exceed {@code maxByteCount}. The store has them too. */
  public void releaseCopiesAbove(long maxByteCount) {
    if (unpublishedObjects.values().stream().mapToLong(bytes -> bytes.length).sum()
        > maxByteCount) {
      unpublishedObjects.clear();
    }
  }

  /** Returns the chunks of {@code parts}, which are loaded one part at a time. */
  ChunkIterator openChunks(List<StagedPart> parts) {
    Iterator<StagedPart> remainingParts = parts.iterator();
    return new ChunkIterator() {
      private ByteBuffer buffer = ByteBuffer.allocate(0);

      @Override
      public byte @Nullable [] readChunk() throws IOException {
        if (!buffer.hasRemaining()) {
          if (!remainingParts.hasNext()) return null;
          StagedPart part = remainingParts.next();
          buffer = retrier.callUntilSuccess("read staged output", () -> loadPart(part));
        }
        byte[] chunk = new byte[buffer.getInt()];
        buffer.get(chunk);
        return chunk;
      }
    };
  }

  private ByteBuffer loadPart(StagedPart part) throws IOException {
    byte[] object = unpublishedObjects.get(part.object());
    return object == null
        ? readPart(objects, part)
        : ByteBuffer.wrap(object, part.offset(), part.length());
  }

  /** Reads a part from the store and verifies its checksum. */
  public static ByteBuffer readPart(ObjectStore objects, StagedPart part) throws IOException {
    byte[] bytes = objects.getRange(part.object(), part.offset(), part.length());
    if (Checksums.computeChecksum(bytes, 0, bytes.length) != part.checksum()) {
      throw new CorruptObjectException(
          part.object(),
          "the checksum of the rows at byte %d does not match".formatted(part.offset()));
    }
    return ByteBuffer.wrap(bytes);
  }
}
