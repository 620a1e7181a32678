package dev.weir.state.store;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.internal.SortableMapState;
import dev.weir.state.KeyGroups;
import dev.weir.state.table.DiskCache;
import dev.weir.state.table.TemporaryFile;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A map state as a linear hash table, which grows and shrinks by one bucket at a time. Every
 * operation is therefore a few point lookups, and a map may be larger than memory.
 *
 * <p>Bucket 0 is the slot {@code stateId + 1} of the key's row; the others are rows of their own.
 * With more than one bucket, the slot {@code stateId} holds the {@link Header}.
 */
final class StoredMapState<K, V> implements SortableMapState<K, V> {
  private static final Logger LOG = LoggerFactory.getLogger(StoredMapState.class);

  /** The size up to which a map stays in the key's row. */
  private static final int MAX_INLINE_BYTES = 512;

  private static final int MEAN_BUCKET_BYTES = 192;

  /**
   * Larger entries get more buckets than there are entries, so that they rarely share a row. An
   * empty bucket has no row.
   */
  private static final int MAX_MEAN_BUCKET_BYTES = 256 << 10;

  /** The totals of a map; stored as three varints. */
  record Header(int bucketCount, long entryCount, long byteCount) {
    static Header readHeader(BinaryInput input) {
      return new Header((int) input.readVarLong(), input.readVarLong(), input.readVarLong());
    }
  }

  private interface EntryVisitor<E extends Exception> {
    void visitEntry(BucketCursor entry) throws E;
  }

  private final BucketScan.Context scanContext;
  private final DiskCache.JobFiles files;
  private final KeySelection selection;
  private final int stateId;
  private final Codec<K> keyCodec;
  private final Codec<V> valueCodec;
  private ByteArrayOutput encodedKey = ValueBuffers.createBuffer();
  private ByteArrayOutput encodedValue = ValueBuffers.createBuffer();
  private ByteArrayOutput output = ValueBuffers.createBuffer();

  StoredMapState(
      BucketScan.Context scanContext,
      DiskCache.JobFiles files,
      int stateId,
      Codec<K> keyCodec,
      Codec<V> valueCodec) {
    this.scanContext = scanContext;
    this.files = files;
    selection = scanContext.selection();
    this.stateId = stateId;
    this.keyCodec = keyCodec;
    this.valueCodec = valueCodec;
  }

  @Override
  public @Nullable V getValue(K key) {
    BucketCursor cursor = new BucketCursor(readBucket(locateKey(key, readBucketCount())));
    boolean hasValue = cursor.findEntry(encodedKey);
    dropOversizedBuffers();
    return hasValue ? cursor.decodeValue(valueCodec) : null;
  }

  @Override
  public void putValue(K key, V value) {
    encodedValue.truncateTo(0);
    valueCodec.writeValue(value, encodedValue);
    ValueBuffers.checkValueLength(encodedValue.getLength());
    replaceEntry(key, true);
    dropOversizedBuffers();
    selection.limitChanges();
  }

  @Override
  public void removeValue(K key) {
    replaceEntry(key, false);
    dropOversizedBuffers();
    selection.limitChanges();
  }

  private void dropOversizedBuffers() {
    if (ValueBuffers.isOversized(encodedKey)) encodedKey = ValueBuffers.createBuffer();
    if (ValueBuffers.isOversized(encodedValue)) encodedValue = ValueBuffers.createBuffer();
    if (ValueBuffers.isOversized(output)) output = ValueBuffers.createBuffer();
  }

  @Override
  public void forEachEntry(BiConsumer<? super K, ? super V> action) {
    visitEntries(entry -> action.accept(entry.decodeKey(keyCodec), entry.decodeValue(valueCodec)));
  }

  private <E extends Exception> void visitEntries(EntryVisitor<E> visitor) throws E {
    Header header = readHeader();
    visitBucket(readBucket(0), visitor);
    if (header == null) return;
    BucketScan scan = new BucketScan(scanContext, stateId, header.byteCount());
    for (int index = 1; index < header.bucketCount(); index++)
      visitBucket(scan.readBucket(index), visitor);
  }

  private static <E extends Exception> void visitBucket(byte[] bucket, EntryVisitor<E> visitor)
      throws E {
    for (BucketCursor cursor = new BucketCursor(bucket); cursor.advanceEntry(); )
      visitor.visitEntry(cursor);
  }

  /**
   * Consecutive elements are in unrelated buckets. So one scan either loads all buckets for the
   * caller's lookups, or feeds an external sort.
   */
  @Override
  public long visitLeadingValues(
      ToLongFunction<? super K> indexFunction, Consumer<? super V> action) {
    if (scanContext.tree().isResident()) return 0;
    Header header = readHeader();
    if (header == null || header.bucketCount() <= BucketScan.MIN_LOOKUP_COUNT) return 0;
    if (!scanContext.cachesMap(header.byteCount()))
      return visitSortedValues(header, indexFunction, action);
    visitEntries(_ -> {});
    return 0;
  }

  /** The local disk is only a cache, so its failure ends the visit early and is no error. */
  private long visitSortedValues(
      Header header, ToLongFunction<? super K> indexFunction, Consumer<? super V> action) {
    long maxFileBytes = header.byteCount() + header.entryCount() * ElementSorter.HEADER_BYTES;
    long visitedCount = 0;
    try (TemporaryFile file = files.createTemporaryFile(maxFileBytes)) {
      if (file == null) return 0;
      ElementSorter sorter = new ElementSorter(file, maxFileBytes);
      visitEntries(
          entry -> entry.addValueTo(sorter, indexFunction.applyAsLong(entry.decodeKey(keyCodec))));
      sorter.beginMerge();
      for (; visitedCount < header.entryCount(); visitedCount++)
        action.accept(valueCodec.readValue(sorter.readNextValue()));
    } catch (TemporaryFile.AccessException e) {
      LOG.warn(
          "Cannot sort a list with entryCount={} on the local disk; its elements from index={} are looked up one by one: {}",
          header.entryCount(),
          visitedCount,
          e.getMessage());
    }
    return visitedCount;
  }

  @Override
  public void clearEntries() {
    int bucketCount = readBucketCount();
    output.truncateTo(0);
    for (int index = 0; index < bucketCount; index++) {
      writeBucket(index, output);
      selection.limitChanges();
    }
    selection.removeSlot(stateId);
  }

  @Override
  public void prefetchValue(K key) {
    if (!selection.prefetchRow()) return;
    int index = locateKey(key, readBucketCount());
    if (index > 0) selection.loadBucketRow(stateId, index, false);
  }

  private @Nullable Header readHeader() {
    BinaryInput input = selection.readSlot(stateId);
    return input == null ? null : Header.readHeader(input);
  }

  private int readBucketCount() {
    Header header = readHeader();
    return header == null ? 1 : header.bucketCount();
  }

  /** Encodes {@code key}, and returns the index of its bucket. */
  private int locateKey(K key, int bucketCount) {
    encodedKey.truncateTo(0);
    keyCodec.writeValue(key, encodedKey);
    if (bucketCount == 1) return 0;
    return BucketCursor.getBucketIndex(
        KeyGroups.hashKey(encodedKey.getArray(), 0, encodedKey.getLength()), bucketCount);
  }

  private byte[] readBucket(int index) {
    return index == 0 ? selection.copySlot(stateId + 1) : selection.copyBucket(stateId, index);
  }

  private void writeBucket(int index, ByteArrayOutput bucket) {
    if (index > 0) {
      selection.writeBucket(stateId, index, bucket.getArray(), bucket.getLength());
    } else if (bucket.getLength() > 0) {
      selection.writeSlot(stateId + 1, bucket.getArray(), bucket.getLength());
    } else {
      selection.removeSlot(stateId + 1);
    }
  }

  private void replaceEntry(K key, boolean hasValue) {
    Header header = readHeader();
    int index = locateKey(key, header == null ? 1 : header.bucketCount());
    byte[] bucket = readBucket(index);
    BucketCursor cursor = new BucketCursor(bucket);
    boolean hadValue = cursor.findEntry(encodedKey);
    if (!hadValue && !hasValue) return;
    output.truncateTo(0);
    cursor.copyOtherEntries(output);
    if (hasValue) BucketCursor.writeEntry(encodedKey, encodedValue, output);
    writeBucket(index, output);
    int addedBytes = output.getLength() - bucket.length;
    if (addedBytes == 0 || (header == null && output.getLength() <= MAX_INLINE_BYTES)) return;
    if (header == null) header = new Header(1, BucketCursor.countEntries(bucket), bucket.length);
    long entryCount = header.entryCount() + (hasValue ? 1 : 0) - (hadValue ? 1 : 0);
    resizeTable(header.bucketCount(), entryCount, header.byteCount() + addedBytes);
  }

  private void resizeTable(int oldBucketCount, long entryCount, long byteCount) {
    long usualCount = Math.min(entryCount, byteCount / MEAN_BUCKET_BYTES);
    long targetCount =
        Math.clamp(Math.max(usualCount, byteCount / MAX_MEAN_BUCKET_BYTES), 1, 1 << 30);
    int bucketCount = oldBucketCount;
    while (bucketCount < targetCount) splitBucket(bucketCount++);
    while (bucketCount >= 2 * targetCount) mergeBucket(--bucketCount);
    if (bucketCount == 1) {
      selection.removeSlot(stateId);
      return;
    }
    output.truncateTo(0);
    output.writeVarLong(bucketCount);
    output.writeVarLong(entryCount);
    output.writeVarLong(byteCount);
    selection.writeSlot(stateId, output.getArray(), output.getLength());
  }

  private void splitBucket(int newIndex) {
    int parentIndex = BucketCursor.getParentIndex(newIndex);
    byte[] parent = readBucket(parentIndex);
    ByteArrayOutput movedEntries = new ByteArrayOutput(parent.length);
    output.truncateTo(0);
    for (BucketCursor cursor = new BucketCursor(parent); cursor.advanceEntry(); ) {
      boolean moves = BucketCursor.getBucketIndex(cursor.hashKey(), newIndex + 1) == newIndex;
      cursor.copyEntry(moves ? movedEntries : output);
    }
    if (movedEntries.getLength() == 0) return;
    writeBucket(parentIndex, output);
    writeBucket(newIndex, movedEntries);
  }

  private void mergeBucket(int lastIndex) {
    byte[] last = readBucket(lastIndex);
    if (last.length == 0) return;
    byte[] parent = readBucket(BucketCursor.getParentIndex(lastIndex));
    output.truncateTo(0);
    writeBucket(lastIndex, output);
    output.writeBytes(parent, 0, parent.length);
    output.writeBytes(last, 0, last.length);
    writeBucket(BucketCursor.getParentIndex(lastIndex), output);
  }
}
