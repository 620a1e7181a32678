package dev.weir.benchmarks.tunedmeter;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.EncodedValue;
import dev.weir.meter.Intervals;
import dev.weir.meter.UsageRow;

/** One meter's usage in 15 minutes. It is open until its revision 0 is emitted or skipped. */
final class Window {
  private static final int MASK_OFFSET = Integer.BYTES;
  private static final int IMPORT_OFFSET = MASK_OFFSET + Long.BYTES;
  private static final int EXPORT_OFFSET = IMPORT_OFFSET + Long.BYTES;
  static final int OPEN_WINDOW_BYTES = EXPORT_OFFSET + Long.BYTES;

  private long end;
  private long readingMask; // One bit for each of the 60 timestamps.
  private long importMilliwh;
  private long exportMilliwh;
  private int nextRevision;

  /** A window without its end, which is its key in the archive; about 13 bytes. */
  record Archived(long readingMask, long importMilliwh, long exportMilliwh, int nextRevision) {
    static final Codec<Archived> CODEC =
        Codecs.createCodec(
            "meter.Window/1",
            (window, output) -> {
              output.writeLong(window.readingMask);
              output.writeVarLong(window.importMilliwh);
              output.writeVarLong(window.exportMilliwh);
              output.writeByte(window.nextRevision);
            },
            input ->
                new Archived(
                    input.readLong(), input.readVarLong(), input.readVarLong(), input.readByte()));
  }

  /** Creates an open window with no readings. */
  Window(long end) {
    this.end = end;
  }

  Window(long end, Archived archived) {
    this.end = end;
    readingMask = archived.readingMask();
    importMilliwh = archived.importMilliwh();
    exportMilliwh = archived.exportMilliwh();
    nextRevision = archived.nextRevision();
  }

  /** Creates a window that had no reading on time, and therefore has no revision 0. */
  static Window createClosedWindow(long end) {
    Window window = new Window(end);
    window.nextRevision = 1;
    return window;
  }

  long getEnd() {
    return end;
  }

  boolean isOpen() {
    return nextRevision == 0;
  }

  boolean hasReading(Reading reading) {
    return (readingMask & computeReadingBit(reading)) != 0;
  }

  void addReading(Reading reading) {
    readingMask |= computeReadingBit(reading);
    importMilliwh += reading.getImportMilliwh();
    exportMilliwh += reading.getExportMilliwh();
  }

  /**
   * Equals {@link #addReading} on the open window at {@code offset} of {@code value}. Returns false
   * if that is not the reading's window, or has the reading already.
   */
  static boolean tryAddInPlace(EncodedValue value, int offset, Reading reading) {
    long readingMask = value.getLong(offset + MASK_OFFSET);
    long readingBit = computeReadingBit(reading);
    if (value.getInt(offset) * Intervals.WINDOW_MILLIS != reading.computeWindowEnd()
        || (readingMask & readingBit) != 0) {
      return false;
    }
    value.putLong(offset + MASK_OFFSET, readingMask | readingBit);
    int energyMilliwh = reading.getEnergyMilliwh();
    value.addLong(
        offset + (energyMilliwh < 0 ? EXPORT_OFFSET : IMPORT_OFFSET), Math.abs(energyMilliwh));
    return true;
  }

  /** Returns the row of the next revision, and closes the window if it is open. */
  UsageRow createNextRevision(long meterId) {
    return new UsageRow(
        meterId,
        end - Intervals.WINDOW_MILLIS,
        nextRevision++,
        importMilliwh,
        exportMilliwh,
        Long.bitCount(readingMask));
  }

  Archived createArchived() {
    return new Archived(readingMask, importMilliwh, exportMilliwh, nextRevision);
  }

  /** Writes a fixed width, so that the store can update the row in place. */
  void writeOpenWindow(BinaryOutput output) {
    output.writeInt(Intervals.computeWindowIndex(end));
    output.writeLong(readingMask);
    output.writeLong(importMilliwh);
    output.writeLong(exportMilliwh);
  }

  /** Overwrites this window. */
  void readOpenWindow(BinaryInput input) {
    end = input.readInt() * Intervals.WINDOW_MILLIS;
    readingMask = input.readLong();
    importMilliwh = input.readLong();
    exportMilliwh = input.readLong();
    nextRevision = 0;
  }

  private static long computeReadingBit(Reading reading) {
    return 1L << (reading.getTimestamp() % Intervals.WINDOW_MILLIS / Intervals.READING_MILLIS);
  }
}
