package dev.weir.state.store;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.state.StateEntry;
import dev.weir.state.snapshot.RunSet;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.snapshot.StateDescriptor;
import dev.weir.state.snapshot.StateDescriptor.Kind;
import dev.weir.state.table.BlockCursor;
import dev.weir.state.table.EntryKey;
import dev.weir.state.table.MergeCursor;
import dev.weir.state.table.Run;
import dev.weir.state.table.TableReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the current entries of a snapshot: values and maps, each time map, and the timers. */
public final class EntryScanner {
  private final TableReader reader;
  private final SnapshotRoot root;
  private final RunSet runSet;
  private final StateEntry.Consumer consumer;
  private final Map<Integer, StateDescriptor> statesById = new HashMap<>();
  private final EntryKey recordKey = new EntryKey();

  public EntryScanner(TableReader reader, SnapshotRoot root, StateEntry.Consumer consumer) {
    this.reader = reader;
    this.root = root;
    this.consumer = consumer;
    runSet = new RunSet(0, root.runs());
    root.states().forEach(state -> statesById.put(state.getId(), state));
  }

  public void scanEntries() throws IOException {
    scanKeyTree();
    for (StateDescriptor state : root.states()) {
      if (state.kind() == Kind.TIME_MAP)
        scanTimeTree(state.getId(), state.name(), state.expiredTime());
    }
    scanTimeTree(Run.TIMER_TREE, null, StateDescriptor.NOT_EXPIRED);
  }

  private void scanKeyTree() throws IOException {
    MergeCursor cursor = new MergeCursor(reader, runSet.getRuns(Run.KEY_TREE));
    for (BlockCursor entry; (entry = cursor.readNextEntry()) != null; ) {
      int start = entry.getValueOffset();
      int end = start + entry.getValueLength();
      if (end <= start) continue;
      if (entry.getKey().isBucketKey()) {
        recordKey.setRecordKeyOfBucket(entry.getKey());
        scanBucket(
            entry.getKey().getBucketStateId(), Arrays.copyOfRange(entry.getBytes(), start, end));
        continue;
      }
      recordKey.copyFrom(entry.getKey());
      ByteArrayInput input = new ByteArrayInput(entry.getBytes());
      for (input.setPosition(start); input.getPosition() < end; ) {
        int slotId = input.readInt();
        byte[] content = new byte[input.readInt()];
        input.readBytes(content, 0, content.length);
        StateDescriptor state = statesById.get(slotId);
        if (state == null) scanBucket(slotId - 1, content);
        else if (state.kind() == Kind.VALUE) passEntry(state.name(), null, null, content);
      }
    }
  }

  private void scanBucket(int stateId, byte[] bucket) throws IOException {
    StateDescriptor state = statesById.get(stateId);
    if (state == null) return; // It was dropped.
    for (BucketCursor cursor = new BucketCursor(bucket); cursor.advanceEntry(); )
      passEntry(state.name(), null, cursor.copyKey(), cursor.copyValue());
  }

  private void scanTimeTree(int treeId, @Nullable String stateName, long expiredTime)
      throws IOException {
    MergeCursor cursor = new MergeCursor(reader, runSet.getRuns(treeId));
    for (BlockCursor entry; (entry = cursor.readNextEntry()) != null; ) {
      EntryKey key = entry.getKey();
      if (entry.getValueLength() < 0 || StateDescriptor.isExpired(key.getTime(), expiredTime))
        continue;
      recordKey.setRecordKeyOfTime(key);
      int start = entry.getValueOffset();
      byte[] value = Arrays.copyOfRange(entry.getBytes(), start, start + entry.getValueLength());
      passEntry(stateName, key.getTime(), null, stateName == null ? null : value);
    }
  }

  private void passEntry(
      @Nullable String stateName,
      @Nullable Long time,
      byte @Nullable [] mapKey,
      byte @Nullable [] value)
      throws IOException {
    byte[] key = recordKey.decodeRecordKey(new byte[Long.BYTES]);
    consumer.acceptEntry(new StateEntry(stateName, key, time, mapKey, value));
  }
}
