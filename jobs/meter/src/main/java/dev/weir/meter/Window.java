package dev.weir.meter;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;

/** One meter's usage in 15 minutes. It is open until its revision 0 is emitted or skipped. */
final class Window {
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
    importMilliwh += Math.max(reading.energyMilliwh(), 0);
    exportMilliwh += Math.max(-reading.energyMilliwh(), 0);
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
    Intervals.writeWindowEnd(end, output);
    output.writeLong(readingMask);
    output.writeLong(importMilliwh);
    output.writeLong(exportMilliwh);
  }

  /** Overwrites this window. */
  void readOpenWindow(BinaryInput input) {
    end = Intervals.readWindowEnd(input);
    readingMask = input.readLong();
    importMilliwh = input.readLong();
    exportMilliwh = input.readLong();
    nextRevision = 0;
  }

  private long computeReadingBit(Reading reading) {
    return 1L
        << ((reading.timestamp() - (end - Intervals.WINDOW_MILLIS)) / Intervals.READING_MILLIS);
  }
}
