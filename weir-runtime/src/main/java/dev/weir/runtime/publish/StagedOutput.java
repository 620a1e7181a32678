package dev.weir.runtime.publish;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Shard;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.spill.BufferBudget;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import dev.weir.state.table.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Packs one worker's chunks into objects, and reads them back for publication: from memory if this
 * worker packed or received them and had room for a copy. Thread-safe.
 *
 * <p>Invariant: copies are kept only while they and the rows that are not stored yet fit into the
 * job's heap limit.
 */
public final class StagedOutput {
  static final String READ_ACTION = "read staged output";

  private static final int MAX_OBJECT_BYTES = 8 << 20;

  /** Each thread of a publication holds a part of one object. */
  private static final int MIN_OBJECTS_PER_LIMIT = 16;

  private static final Comparator<Shard> SHARD_ORDER =
      Comparator.comparing(Shard::stream).thenComparingInt(Shard::index);

  /** The content of an object, and its parts, which name no object yet. */
  @SuppressWarnings("ArrayRecordComponent")
  private record PackedObject(byte[] bytes, List<StagedPart> parts) {
    List<StagedPart> listParts(String objectName) {
      return parts.stream().map(part -> part.withObject(objectName)).toList();
    }
  }

  /** Stores an object that starts with {@code bytes}, and returns its name. */
  @FunctionalInterface
  public interface ObjectWriter {
    String writeObject(byte[] bytes) throws IOException;
  }

  /** Is told of an object's output before it is stored. It must not change {@code bytes}. */
  @FunctionalInterface
  public interface PackListener {
    void handlePacked(String firstName, byte[] bytes, List<StagedPart> parts);
  }

  @FunctionalInterface
  interface PartLoader {
    ByteBuffer loadPart(StagedPart part) throws IOException;
  }

  private final ObjectStore objects;
  private final Retrier retrier;
  private final BufferBudget budget;
  private final Object packingLock = new Object();
  private final PackListener packListener;
  private final SequencedMap<String, OutputCopy> copiesByName = new LinkedHashMap<>();
  private final Map<Long, SpilledOutput> spillsByCheckpoint = new HashMap<>();
  private long copyBytes;
  private long heldBytes;
  private long releasedCheckpoint = -1;

  public StagedOutput(
      ObjectStore objects, Retrier retrier, BufferBudget budget, PackListener packListener) {
    this.packListener = packListener;
    this.objects = objects;
    this.retrier = retrier;
    this.budget = budget;
  }

  /**
   * Changes the size of the rows that are only on the heap, and returns whether it exceeds the
   * limit.
   */
  public synchronized boolean addHeldBytes(long byteCount) {
    heldBytes += byteCount;
    releaseCopiesAboveLimit();
    return heldBytes > budget.getLimitBytes();
  }

  /** Drops the oldest copies until the limit has room for the others. The store has them too. */
  public synchronized void releaseCopiesAboveLimit() {
    while (!copiesByName.isEmpty() && heldBytes + copyBytes > budget.getLimitBytes()) {
      copyBytes -= copiesByName.pollFirstEntry().getValue().countHeapBytes();
    }
  }

  public synchronized void addCopy(OutputCopy copy) {
    if (copiesByName.putIfAbsent(copy.firstName(), copy) == null)
      copyBytes += copy.countHeapBytes();
    releaseCopiesAboveLimit();
  }

  public synchronized void releasePublished(long publishedCheckpoint) {
    // Each checkpoint of an outage would otherwise visit the copies of the whole backlog.
    if (publishedCheckpoint == releasedCheckpoint) return;
    releasedCheckpoint = publishedCheckpoint;
    copiesByName
        .keySet()
        .removeIf(name -> ObjectNames.parseCheckpoint(name).orElseThrow() <= publishedCheckpoint);
    copyBytes = copiesByName.values().stream().mapToLong(OutputCopy::countHeapBytes).sum();
  }

  /** Returns the size at which an object's output is complete. */
  public long getObjectBytes() {
    return Math.min(budget.getLimitBytes() / MIN_OBJECTS_PER_LIMIT, MAX_OBJECT_BYTES);
  }

  /** Divides chunks into the contents of objects. Each shard's chunks keep their order. */
  public List<List<Chunk>> groupChunks(List<Chunk> chunks) {
    return groupByShard(chunks, Chunk::shard, chunk -> Integer.BYTES + chunk.bytes().length);
  }

  private <T> List<List<T>> groupByShard(
      List<T> items, Function<T, Shard> shardGetter, ToIntFunction<T> lengthGetter) {
    long objectBytes = getObjectBytes();
    List<List<T>> groups = new ArrayList<>();
    long groupBytes = objectBytes;
    for (T item : items.stream().sorted(Comparator.comparing(shardGetter, SHARD_ORDER)).toList()) {
      if (groupBytes >= objectBytes) {
        groups.add(new ArrayList<>());
        groupBytes = 0;
      }
      groups.getLast().add(item);
      groupBytes += lengthGetter.applyAsInt(item);
    }
    return groups;
  }

  /**
   * Stores and empties one group of chunks, and subtracts them from the held bytes. Blocks.
   *
   * @param firstName the name of the first try of {@code writer}
   */
  public List<StagedPart> uploadObject(String firstName, ObjectWriter writer, List<Chunk> group)
      throws IOException {
    long chunkBytes = Chunk.countBytes(group);
    PackedObject packed = packChunks(group);
    packListener.handlePacked(firstName, packed.bytes(), packed.parts());
    List<StagedPart> parts = packed.listParts(writer.writeObject(packed.bytes()));
    Map<Integer, Integer> indexesByOffset =
        parts.stream().collect(Collectors.toMap(StagedPart::offset, StagedPart::offset));
    synchronized (this) {
      heldBytes -= chunkBytes;
      addCopy(new OutputCopy(firstName, packed.bytes(), indexesByOffset));
    }
    return parts;
  }

  /** Returns where all tasks spill the rows of {@code checkpoint}. */
  public synchronized SpilledOutput getSpilledOutput(long checkpoint) {
    return spillsByCheckpoint.computeIfAbsent(checkpoint, _ -> new SpilledOutput(this));
  }

  /** Returns {@link #getSpilledOutput}, once all tasks have finished their rows. */
  public synchronized SpilledOutput removeSpilledOutput(long checkpoint) {
    SpilledOutput spilled = getSpilledOutput(checkpoint);
    spillsByCheckpoint.remove(checkpoint);
    return spilled;
  }

  /**
   * Stores and empties {@code chunks}, one object at a time, and subtracts them from the held
   * bytes. It keeps no copy. Blocks.
   */
  public List<StagedPart> storeChunks(Supplier<String> names, List<Chunk> chunks)
      throws IOException {
    return storeChunks(createWriter(names), chunks);
  }

  /**
   * Is like {@link #storeChunks(Supplier, List)}, also in its subtraction if {@code writer} fails.
   */
  public List<StagedPart> storeChunks(ObjectWriter writer, List<Chunk> chunks) throws IOException {
    long chunkBytes = Chunk.countBytes(chunks);
    List<List<Chunk>> groups = groupChunks(chunks);
    chunks.clear();
    List<StagedPart> parts = new ArrayList<>();
    try {
      for (List<Chunk> group : groups) parts.addAll(storeObject(writer, packChunks(group)));
    } finally {
      addHeldBytes(-chunkBytes);
    }
    return parts;
  }

  /**
   * Copies stored parts into new objects, in which each shard's rows are adjacent and keep their
   * order. No checkpoint references the old objects, so they become garbage. Blocks.
   */
  List<StagedPart> mergeParts(Supplier<String> names, List<StagedPart> parts) throws IOException {
    List<StagedPart> merged = new ArrayList<>();
    for (List<StagedPart> group : groupByShard(parts, StagedPart::shard, StagedPart::length))
      merged.addAll(storeObject(createWriter(names), packParts(group)));
    return merged;
  }

  /** The parts of one source object are adjacent in it, so each source takes one request. */
  private PackedObject packParts(List<StagedPart> group) throws IOException {
    Map<StagedPart, Integer> offsetsByPart = new HashMap<>();
    int byteCount = 0;
    for (StagedPart part : group) {
      offsetsByPart.put(part, byteCount);
      byteCount = Math.addExact(byteCount, part.length());
    }
    byte[] bytes = new byte[byteCount];
    for (List<StagedPart> sourceParts : groupParts(group, StagedPart::object)) {
      StagedPart first = sourceParts.getFirst();
      byte[] range = retrier.callUntilSuccess(READ_ACTION, () -> readRange(objects, sourceParts));
      for (StagedPart part : sourceParts) {
        int rangeOffset = part.offset() - first.offset();
        System.arraycopy(
            range,
            rangeOffset,
            bytes,
            Objects.requireNonNull(offsetsByPart.get(part)),
            part.length());
      }
    }
    List<StagedPart> parts = new ArrayList<>();
    int offset = 0;
    for (List<StagedPart> shardParts : groupParts(group, StagedPart::shard)) {
      int length = shardParts.stream().mapToInt(StagedPart::length).sum();
      parts.add(
          new StagedPart(
              shardParts.getFirst().shard(),
              "",
              offset,
              length,
              Checksums.computeChecksum(bytes, offset, length),
              shardParts.stream().mapToLong(StagedPart::rowCount).sum()));
      offset += length;
    }
    return new PackedObject(bytes, parts);
  }

  private static Collection<List<StagedPart>> groupParts(
      List<StagedPart> parts, Function<StagedPart, Object> keyFunction) {
    return parts.stream()
        .collect(Collectors.groupingBy(keyFunction, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  /** Empties {@code group}. The lock keeps more than one group from being on the heap twice. */
  private PackedObject packChunks(List<Chunk> group) {
    synchronized (packingLock) {
      ByteBuffer buffer =
          ByteBuffer.allocate(
              Math.toIntExact(Chunk.countBytes(group) + (long) Integer.BYTES * group.size()));
      List<StagedPart> parts = new ArrayList<>();
      for (int index = 0; index < group.size(); ) {
        Shard shard = group.get(index).shard();
        int offset = buffer.position();
        long rowCount = 0;
        for (; index < group.size() && group.get(index).shard().equals(shard); index++) {
          Chunk chunk = group.get(index);
          buffer.putInt(chunk.bytes().length).put(chunk.bytes());
          rowCount += chunk.rowCount();
        }
        int length = buffer.position() - offset;
        int checksum = Checksums.computeChecksum(buffer.array(), offset, length);
        parts.add(new StagedPart(shard, "", offset, length, checksum, rowCount));
      }
      group.clear();
      return new PackedObject(buffer.array(), parts);
    }
  }

  private ObjectWriter createWriter(Supplier<String> names) {
    return bytes -> retrier.uploadObject(objects, names.get(), bytes);
  }

  private static List<StagedPart> storeObject(ObjectWriter writer, PackedObject packed)
      throws IOException {
    return packed.listParts(writer.writeObject(packed.bytes()));
  }

  /**
   * Returns a reader of {@code parts}, which {@code consumerCount} threads take in about that
   * order.
   */
  public PartReader openReader(List<StagedPart> parts, int consumerCount, Scheduler scheduler) {
    return new PartReader(this, retrier, scheduler, parts, consumerCount);
  }

  /** Returns the chunks of {@code parts}, and loads each part when it is reached. */
  static ChunkIterator iterateChunks(List<StagedPart> parts, PartLoader loader) {
    Iterator<StagedPart> remainingParts = parts.iterator();
    return new ChunkIterator() {
      private ByteBuffer buffer = ByteBuffer.allocate(0);

      @Override
      public byte @Nullable [] readChunk() throws IOException {
        if (!buffer.hasRemaining()) {
          if (!remainingParts.hasNext()) return null;
          StagedPart part = remainingParts.next();
          buffer = ByteBuffer.allocate(0); // The previous part is garbage while the next one loads.
          buffer = loader.loadPart(part);
        }
        byte[] chunk = new byte[buffer.getInt()];
        buffer.get(chunk);
        return chunk;
      }
    };
  }

  /**
   * Returns parts of one object, in the order of their offsets. Tries the store once if no copy has
   * them.
   */
  List<ByteBuffer> loadParts(List<StagedPart> parts) throws IOException {
    List<ByteBuffer> copies =
        parts.stream()
            .flatMap(part -> findCopy(part).flatMap(copy -> copy.findPart(part)).stream())
            .toList();
    if (copies.size() == parts.size()) return copies;
    byte[] range = readRange(objects, parts);
    if (parts.size() == 1) return List.of(ByteBuffer.wrap(range));
    // A view would retain the gaps, and the parts that are consumed.
    List<ByteBuffer> buffers = new ArrayList<>();
    for (StagedPart part : parts) {
      int offset = part.offset() - parts.getFirst().offset();
      buffers.add(ByteBuffer.wrap(Arrays.copyOfRange(range, offset, offset + part.length())));
    }
    return buffers;
  }

  boolean hasCopy(StagedPart part) {
    return findCopy(part).isPresent();
  }

  /** Returns a copy that has {@code part}. Its checksum is not verified. */
  private synchronized Optional<OutputCopy> findCopy(StagedPart part) {
    return Optional.ofNullable(copiesByName.get(UploadNames.getFirstName(part.object())))
        .filter(copy -> copy.indexesByOffset().containsKey(part.offset()));
  }

  /** Reads a part from the store and verifies its checksum. */
  public static ByteBuffer readPart(ObjectStore objects, StagedPart part) throws IOException {
    return ByteBuffer.wrap(readRange(objects, List.of(part)));
  }

  /** Returns the length from the first to the last of {@code parts}, which are in one object. */
  static int measureRange(List<StagedPart> parts) {
    return parts.getLast().offset() + parts.getLast().length() - parts.getFirst().offset();
  }

  /** Reads parts of one object with one request, and verifies their checksums. */
  private static byte[] readRange(ObjectStore objects, List<StagedPart> parts) throws IOException {
    StagedPart first = parts.getFirst();
    byte[] range = objects.getRange(first.object(), first.offset(), measureRange(parts));
    for (StagedPart part : parts) verifyChecksum(part, range, part.offset() - first.offset());
    return range;
  }

  private static void verifyChecksum(StagedPart part, byte[] bytes, int offset)
      throws CorruptObjectException {
    if (bytes.length - offset < part.length()
        || Checksums.computeChecksum(bytes, offset, part.length()) != part.checksum()) {
      throw new CorruptObjectException(
          part.object(),
          "the checksum of the rows at byte %d does not match".formatted(part.offset()));
    }
  }
}
