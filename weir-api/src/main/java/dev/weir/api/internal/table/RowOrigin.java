package dev.weir.api.internal.table;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a stored row is in its database's log. It detects a key that has had two rows; see {@link
 * RowImage}.
 *
 * <p>An insert over a row proves nothing alone, because a producer may repeat its changes. It is no
 * repeat if it follows that row in the log, or if its transaction then deletes that other row.
 *
 * @param logPosition that of the row's last change, or {@link RowImage#NO_POSITION}
 * @param overwrite null unless the transaction of that change has inserted over another row
 */
public record RowOrigin(long logPosition, @Nullable Overwrite overwrite) {
  static final RowOrigin UNKNOWN = new RowOrigin(RowImage.NO_POSITION, null);

  /** That of a tombstone whose key was never seen with a row. */
  static final RowOrigin NO_ROW = new RowOrigin(0, null);

  /** The {@link Overwrite#oldChecksum} of an insert that is known to be no repeat. */
  private static final int ANY_ROW = -1;

  /** An insert by {@code transaction} of a key whose row had {@code oldChecksum}. */
  public record Overwrite(String transaction, int oldChecksum) {}

  /** Returns the origin of a row for a key that has none. */
  static RowOrigin createFirst(RowImage<?> image) {
    return new RowOrigin(image.logPosition(), null);
  }

  /** Returns the origin after the insert or update {@code image} of this origin's row. */
  RowOrigin applyWrite(RowImage<?> image, IntSupplier oldChecksum, IntSupplier newChecksum) {
    Overwrite certain = new Overwrite(image.transaction(), ANY_ROW);
    boolean isInsert = image.row() != null;
    if (certain.equals(overwrite) || (isInsert && isNewInsert(image)))
      return new RowOrigin(image.logPosition(), certain);
    if (!isInsert || isRepeat(image)) return createFirst(image);
    int checksum = oldChecksum.getAsInt();
    return new RowOrigin(
        image.logPosition(),
        checksum == newChecksum.getAsInt() ? null : new Overwrite(image.transaction(), checksum));
  }

  /** Without this row's position, only a key update is more likely to be new than repeated. */
  private boolean isNewInsert(RowImage<?> image) {
    return logPosition == RowImage.NO_POSITION
        ? image.isKeyUpdate()
        : image.logPosition() > logPosition;
  }

  /** Another transaction may update the old row between a key update and its commit. */
  private boolean isRepeat(RowImage<?> image) {
    return image.logPosition() != RowImage.NO_POSITION
        && image.logPosition() < logPosition
        && !image.isKeyUpdate();
  }

  /** Returns whether the key still has a row in the database after the delete {@code image}. */
  boolean hasRowAfterDelete(RowImage<?> image, IntSupplier deletedChecksum) {
    return overwrite != null
        && overwrite.transaction().equals(image.transaction())
        && (overwrite.oldChecksum() == ANY_ROW
            || (image.row() != null && overwrite.oldChecksum() == deletedChecksum.getAsInt()));
  }

  void writeOrigin(BinaryOutput output) {
    output.writeVarLong(logPosition + 1);
    output.writeByte(overwrite == null ? 0 : 1);
    if (overwrite == null) return;
    output.writeString(overwrite.transaction());
    output.writeInt(overwrite.oldChecksum());
  }

  static RowOrigin readOrigin(BinaryInput input) {
    return new RowOrigin(
        input.readVarLong() - 1,
        input.readByte() == 0 ? null : new Overwrite(input.readString(), input.readInt()));
  }
}
