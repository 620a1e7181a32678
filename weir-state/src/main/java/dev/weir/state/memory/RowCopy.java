package dev.weir.state.memory;

/**
 * Receives the rows that were dirty at a barrier.
 *
 * @param sequence the snapshot's sequence number
 * @param copiesTombstones false if no run is left in which a tombstone could hide a value
 * @param removesTombstones whether a missing row means that the entry does not exist
 */
public record RowCopy(
    RowArena rows, int sequence, boolean copiesTombstones, boolean removesTombstones) {
  /** Copies a row, and returns false if it is to be removed. */
  boolean copyRow(long address) {
    int flags = Rows.getFlags(address);
    int valueLength = Rows.getValueLength(address);
    boolean exists = valueLength != Rows.TOMBSTONE;
    if (exists || (copiesTombstones && (flags & Rows.STORED) != 0)) {
      rows.appendChange(address, valueLength);
    }
    Rows.setFlags(address, exists ? flags | Rows.STORED : flags & ~Rows.STORED);
    return exists || !removesTombstones || (flags & Rows.MARKED) != 0;
  }
}
