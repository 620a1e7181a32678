package dev.weir.benchmarks.state;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.Codec;
import dev.weir.api.state.MapState;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import dev.weir.state.HashRange;
import dev.weir.state.KeyPage;
import dev.weir.state.KeyedStore;
import dev.weir.state.PendingSnapshot;
import dev.weir.state.StateHandle;
import dev.weir.state.StoreSpec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * One task's store on RocksDB. In RocksDB's favor, timers and marks are on the heap and are not
 * saved, and time maps never expire.
 */
final class RocksDbStore implements KeyedStore {
  private final RocksDB database;
  private final Path directory;
  private final StoreSpec spec;
  private final TreeMap<Long, SequencedSet<ByteBuffer>> timers = new TreeMap<>();
  private final SequencedSet<ByteBuffer> markedKeys = new LinkedHashSet<>();
  private final Set<String> uploadedTables = new HashSet<>();
  private byte[] selectedKey = {};
  private byte[] batchBytes = {};
  private int[] batchOffsets = {};
  private int[] batchLengths = {};
  private @Nullable PendingSnapshot pendingSnapshot;
  private long selectedTimer;
  private int stateCount;

  RocksDbStore(RocksDB database, Path directory, StoreSpec spec) {
    this.database = database;
    this.directory = directory;
    this.spec = spec;
  }

  private <V> RocksDbState<V> createState(Codec<V> codec) {
    return new RocksDbState<>(database, stateCount++, () -> selectedKey, codec);
  }

  @Override
  public <V> ValueState<V> declareValueState(String name, Codec<V> codec) {
    return createState(codec).asValueState();
  }

  @Override
  public <K, V> MapState<K, V> declareMapState(
      String name, Codec<K> keyCodec, Codec<V> valueCodec) {
    return createState(valueCodec).asMapState(keyCodec);
  }

  @Override
  public <V> TimeMapState<V> declareTimeMapState(String name, Codec<V> codec, Duration retention) {
    return createState(codec).asTimeMapState();
  }

  @Override
  public void prefetchKeys(byte[] bytes, int[] offsets, int[] lengths, int count) {
    batchBytes = bytes;
    batchOffsets = offsets;
    batchLengths = lengths;
  }

  @Override
  public void selectPrefetchedKey(int index) {
    selectKey(batchBytes, batchOffsets[index], batchLengths[index]);
  }

  @Override
  public void selectKey(byte[] bytes, int offset, int length) {
    selectedKey = Arrays.copyOfRange(bytes, offset, offset + length);
  }

  @Override
  public <K> K decodeSelectedKey(Codec<K> codec) {
    return codec.readValue(new ByteArrayInput(selectedKey));
  }

  @Override
  public @Nullable CompletableFuture<?> takePendingLoad() {
    return null;
  }

  @Override
  public @Nullable CompletableFuture<?> prefetchDueTimer(long watermark) {
    return null;
  }

  @Override
  public void registerTimer(long timestamp) {
    timers.computeIfAbsent(timestamp, _ -> new LinkedHashSet<>()).add(ByteBuffer.wrap(selectedKey));
  }

  @Override
  public void deleteTimer(long timestamp) {
    Set<ByteBuffer> keys = timers.get(timestamp);
    if (keys != null && keys.remove(ByteBuffer.wrap(selectedKey)) && keys.isEmpty()) {
      timers.remove(timestamp);
    }
  }

  @Override
  @SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
  public boolean selectDueTimer(long watermark) {
    Map.Entry<Long, SequencedSet<ByteBuffer>> first = timers.firstEntry();
    if (first == null || first.getKey() > watermark) return false;
    selectedTimer = first.getKey();
    selectedKey = first.getValue().getFirst().array();
    deleteTimer(selectedTimer);
    return true;
  }

  @Override
  public long getSelectedTimer() {
    return selectedTimer;
  }

  @Override
  public boolean markSelectedKey() {
    return markedKeys.add(ByteBuffer.wrap(selectedKey));
  }

  @Override
  @SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
  public boolean selectMarkedKey() {
    if (markedKeys.isEmpty()) return false;
    selectedKey = markedKeys.removeFirst().array();
    return true;
  }

  @Override
  public void advanceWatermark(long watermark) {}

  @Override
  public void reclaimMemory() {}

  @Override
  public boolean needsCheckpoint() {
    return false;
  }

  @Override
  public boolean takeDueMark() {
    return false;
  }

  @Override
  public void setReadOnly(boolean isReadOnly) {}

  @Override
  public boolean hasSelectedState() {
    throw new UnsupportedOperationException("No benchmark scans saved keys");
  }

  @Override
  public CompletableFuture<KeyPage> listSavedKeys(HashRange range) {
    throw new UnsupportedOperationException("No benchmark scans saved keys");
  }

  @Override
  public void setExpirySuspended(boolean isSuspended) {}

  @Override
  public boolean needsSpill() {
    return false;
  }

  @Override
  public void beginSpill(long checkpoint) {
    throw new UnsupportedOperationException("RocksDB flushes its own memory tables");
  }

  @Override
  public void beginSnapshot(long checkpoint) {
    Path snapshotDirectory = directory.resolve("snapshot-" + checkpoint);
    try (Checkpoint snapshot = Checkpoint.create(database)) {
      snapshot.createCheckpoint(snapshotDirectory.toString());
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
    pendingSnapshot = () -> uploadNewFiles(checkpoint, snapshotDirectory);
  }

  @Override
  public @Nullable PendingSnapshot continueSnapshot() {
    return pendingSnapshot;
  }

  private StateHandle uploadNewFiles(long checkpoint, Path snapshotDirectory) throws IOException {
    long stateBytes = 0;
    long uploadedBytes = 0;
    try (Stream<Path> paths = Files.list(snapshotDirectory)) {
      for (Path path : paths.toList()) {
        String name = spec.taskName() + "-" + path.getFileName();
        stateBytes += Files.size(path);
        if (!name.endsWith(".sst") || uploadedTables.add(name)) {
          String objectName = spec.namer().createName(checkpoint, name);
          spec.objects().putObject(objectName, Files.readAllBytes(path));
          uploadedBytes += Files.size(path);
        }
        Files.delete(path);
      }
    }
    return new StateHandle(spec.keyGroups(), null, 0, 0, stateBytes, uploadedBytes, 0);
  }

  @Override
  public void close() {
    database.close();
  }
}
