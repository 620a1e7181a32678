package dev.weir.runtime.spill;

import dev.weir.api.codec.ByteArrayOutput;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * A FIFO queue of byte strings of one checkpoint. Only its first and last block are on the heap.
 * Not thread-safe; methods may block for the snapshot store.
 */
public final class SpillQueue {
  private final SpillStore store;
  private final long checkpoint;
  private final String kind;
  private final Queue<SpillStore.Block> blocks = new ArrayDeque<>();
  private ByteBuffer head = ByteBuffer.allocate(0);
  private ByteArrayOutput tail = new ByteArrayOutput(0);

  /** Creates a queue whose object names contain {@code kind}. */
  public SpillQueue(SpillStore store, long checkpoint, String kind) {
    this.store = store;
    this.checkpoint = checkpoint;
    this.kind = kind;
  }

  public boolean isEmpty() {
    return !head.hasRemaining() && blocks.isEmpty() && tail.getLength() == 0;
  }

  public void appendEntry(byte[] bytes, int offset, int length) {
    // Such an entry gets a block of its own, so that neither the tail nor the head retains it.
    boolean exceedsShare = length > store.getBudget().getShareBytes();
    if (exceedsShare || tail.getLength() >= store.getBudget().getBlockBytes()) spillTail();
    tail.writeInt(length);
    tail.writeBytes(bytes, offset, length);
    if (exceedsShare) spillTail();
  }

  /** Moves the last block off the heap, although it may not be full. */
  public void spillTail() {
    if (tail.getLength() > 0) blocks.add(store.writeBlock(checkpoint, kind, takeTail()));
  }

  /** Removes the first entry, and returns a little-endian view of it that stays valid. */
  public ByteBuffer removeEntry() {
    if (!head.hasRemaining()) {
      byte[] bytes = blocks.isEmpty() ? takeTail() : store.readBlock(blocks.remove());
      head = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
    int length = head.getInt();
    ByteBuffer entry = head.slice(head.position(), length).order(ByteOrder.LITTLE_ENDIAN);
    head.position(head.position() + length);
    if (!head.hasRemaining()) head = ByteBuffer.allocate(0);
    return entry;
  }

  private byte[] takeTail() {
    byte[] bytes = tail.toByteArray();
    tail = new ByteArrayOutput(0);
    return bytes;
  }
}
