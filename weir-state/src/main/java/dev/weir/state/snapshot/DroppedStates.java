package dev.weir.state.snapshot;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import dev.weir.state.memory.Rows;
import dev.weir.state.table.EntryKey;
import java.util.List;
import java.util.Set;

/**
 * The states that an upgrade has dropped, and of which a store's restored runs may still have data.
 * Immutable.
 *
 * <p>Invariant: each entry of the key tree passes {@link #copyValue} on its way into memory or a
 * compaction's output, so no new run has such data. A root keeps these states' descriptors until no
 * restored run is left, so a restore in between continues the removal.
 */
public final class DroppedStates {
  public static final DroppedStates NONE = new DroppedStates(List.of(), Set.of());

  private static final int SLOT_HEADER_BYTES = 2 * Integer.BYTES;

  private final int[] stateIds;
  private final boolean isInKeyTree;

  public DroppedStates(List<StateDescriptor> restoredStates, Set<String> droppedNames) {
    List<StateDescriptor> dropped =
        restoredStates.stream().filter(state -> droppedNames.contains(state.name())).toList();
    stateIds = dropped.stream().mapToInt(StateDescriptor::getId).distinct().toArray();
    isInKeyTree = dropped.stream().anyMatch(state -> state.kind() != StateDescriptor.Kind.TIME_MAP);
  }

  public boolean isInKeyTree() {
    return isInKeyTree;
  }

  /** A time map's identifier is also that of its tree. */
  boolean containsId(int stateId) {
    for (int droppedId : stateIds) {
      if (droppedId == stateId) return true;
    }
    return false;
  }

  /**
   * Appends the value of a key tree's entry to {@code target}, without the dropped states. Returns
   * the appended length, or {@link Rows#TOMBSTONE} if nothing is left.
   */
  public int copyValue(EntryKey key, byte[] bytes, int offset, int length, ByteArrayOutput target) {
    int start = target.getLength();
    if (!isInKeyTree || length <= 0 || (key.isBucketKey() && !containsId(key.getBucketStateId()))) {
      target.writeBytes(bytes, offset, Math.max(0, length));
      return length;
    }
    for (int slot = offset; slot < offset + length && !key.isBucketKey(); ) {
      int slotBytes = SLOT_HEADER_BYTES + LittleEndian.getInt(bytes, slot + Integer.BYTES);
      // A map also uses the slot whose identifier follows its own, which is even.
      if (!containsId(LittleEndian.getInt(bytes, slot) & ~1))
        target.writeBytes(bytes, slot, slotBytes);
      slot += slotBytes;
    }
    return target.getLength() == start ? Rows.TOMBSTONE : target.getLength() - start;
  }
}
