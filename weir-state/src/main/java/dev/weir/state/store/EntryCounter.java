package dev.weir.state.store;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.state.snapshot.StateDescriptor;
import dev.weir.state.table.BlockCursor;
import dev.weir.state.table.MergeCursor;
import dev.weir.state.table.Run;
import dev.weir.state.table.TableReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads all entries of a snapshot, and counts the current ones of each state. */
public final class EntryCounter {
  private final TableReader reader;
  private final Map<Integer, Long> entryCounts = new HashMap<>();
  private final Map<Integer, Long> entryBytes = new HashMap<>();

  public EntryCounter(TableReader reader) {
    this.reader = reader;
  }

  /** Returns the entries of a state identifier, or of {@link Run#TIMER_TREE}. */
  public long getEntryCount(int stateId) {
    return entryCounts.getOrDefault(stateId, 0L);
  }

  /** Returns the uncompressed bytes of a value or map state's values. */
  public long getEntryBytes(int stateId) {
    return entryBytes.getOrDefault(stateId, 0L);
  }

  /** Counts the key tree, in which {@code mapIds} are the identifiers of map states. */
  public void countKeyTree(List<Run> runs, List<Integer> mapIds) throws IOException {
    MergeCursor cursor = new MergeCursor(reader, runs);
    for (BlockCursor entry; (entry = cursor.readNextEntry()) != null; ) {
      int start = entry.getValueOffset();
      int end = start + entry.getValueLength();
      if (end <= start) continue;
      if (entry.getKey().isBucketKey()) {
        countBucket(entry.getKey().getBucketStateId(), entry.getBytes(), start, end);
        continue;
      }
      ByteArrayInput input = new ByteArrayInput(entry.getBytes());
      for (int slotEnd = start; slotEnd < end; ) {
        input.setPosition(slotEnd);
        int slotId = input.readInt();
        int length = input.readInt();
        slotEnd = input.getPosition() + length;
        if (mapIds.contains(slotId - 1)) {
          countBucket(slotId - 1, entry.getBytes(), slotEnd - length, slotEnd);
        } else if (!mapIds.contains(slotId)) {
          addCounts(slotId, 1, length);
        }
      }
    }
  }

  private void countBucket(int stateId, byte[] bytes, int start, int end) {
    int entryCount = BucketCursor.countEntries(Arrays.copyOfRange(bytes, start, end));
    addCounts(stateId, entryCount, end - start);
  }

  /** Counts the entries that have not expired in the timers or a time map. */
  public void countTimeTree(int treeId, List<Run> runs, long expiredTime) throws IOException {
    MergeCursor cursor = new MergeCursor(reader, runs);
    long entryCount = 0;
    for (BlockCursor entry; (entry = cursor.readNextEntry()) != null; ) {
      if (entry.getValueLength() >= 0
          && !StateDescriptor.isExpired(entry.getKey().getTime(), expiredTime)) {
        entryCount++;
      }
    }
    addCounts(treeId, entryCount, 0);
  }

  private void addCounts(int stateId, long entryCount, long byteCount) {
    entryCounts.merge(stateId, entryCount, Long::sum);
    entryBytes.merge(stateId, byteCount, Long::sum);
  }
}
