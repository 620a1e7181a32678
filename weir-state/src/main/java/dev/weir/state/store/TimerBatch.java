package dev.weir.state.store;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.state.memory.Rows;
import dev.weir.state.table.BlockCursor;
import dev.weir.state.table.EntryKey;
import dev.weir.state.table.MergeCursor;
import dev.weir.state.table.Run;
import java.io.IOException;
import java.util.function.ObjIntConsumer;

/**
 * Consecutive timers of the runs.
 *
 * @param keys the ascending keys, each after its length and before its sequence number
 * @param isLast whether the runs have no later timer
 */
record TimerBatch(ByteArrayOutput keys, boolean isLast) {
  private static final int ROW_OVERHEAD_BYTES = 16;

  /** With less, a scan of several runs needs a request for each block. */
  private static final int MIN_BUFFER_BYTES = 64 << 10;

  /** Reads the timers after {@code startKey} whose rows fill {@code rowBytes}, on any thread. */
  static TimerBatch readBatch(ColdReader coldReader, EntryKey startKey, int rowBytes) {
    return coldReader.readWithRetry(() -> scanRuns(coldReader, startKey, rowBytes));
  }

  private static TimerBatch scanRuns(ColdReader coldReader, EntryKey startKey, int rowBytes)
      throws IOException {
    ByteArrayOutput keys = new ByteArrayOutput(16);
    MergeCursor cursor =
        coldReader.scanTree(Run.TIMER_TREE, startKey, Math.max(rowBytes, MIN_BUFFER_BYTES));
    for (int remainingBytes = rowBytes; remainingBytes > 0; ) {
      BlockCursor entry = cursor.readNextEntry();
      if (entry == null) return new TimerBatch(keys, true);
      EntryKey key = entry.getKey();
      if (entry.getValueLength() == Rows.TOMBSTONE || key.compareKey(startKey) <= 0) continue;
      keys.writeVarLong(key.getLength());
      keys.writeBytes(key.getBytes(), 0, key.getLength());
      keys.writeVarLong(entry.getSequence());
      remainingBytes -= ROW_OVERHEAD_BYTES + key.getLength();
    }
    return new TimerBatch(keys, false);
  }

  /** Passes each key, in a reused object, and its sequence number to {@code action}. */
  void forEachTimer(ObjIntConsumer<EntryKey> action) {
    EntryKey key = new EntryKey();
    ByteArrayInput input = new ByteArrayInput(keys.getArray());
    while (input.getPosition() < keys.getLength()) {
      int length = (int) input.readVarLong();
      input.readBytes(key.resizeTo(length), 0, length);
      action.accept(key, (int) input.readVarLong());
    }
  }
}
