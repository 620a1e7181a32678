package dev.weir.runtime.collection;

import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.UploadNames;
import dev.weir.state.table.Table;
import java.util.Set;

/**
 * The tables of one snapshot that a {@link TableCheck} reads. It skips the others.
 *
 * @param lastVerifiedName every object that is named for a later checkpoint or epoch is read; empty
 *     to read all
 * @param unverifiedNames further objects to read, as {@link ObjectNames#extractDataName} gives them
 * @param rereadIndex selects one of {@link #REREAD_PART_COUNT} parts of the other tables, or none
 *     if it is -1
 */
public record TableSelection(
    String lastVerifiedName, Set<String> unverifiedNames, int rereadIndex) {
  /** With one part in each hour, every table is read once a week. */
  public static final int REREAD_PART_COUNT = 7 * 24;

  boolean selectsTable(Table table) {
    String name = table.getObjectName();
    return lastVerifiedName.isEmpty()
        || isNamedAfter(name, lastVerifiedName)
        || UploadNames.containsAnyTry(unverifiedNames, ObjectNames.extractDataName(name))
        || Math.floorMod(table.getName().hashCode(), REREAD_PART_COUNT) == rereadIndex;
  }

  /** The name of another job's object precedes all others, because a job starts with those. */
  static boolean isNamedAfter(String name, String otherName) {
    long checkpoint = ObjectNames.parseCheckpoint(name).orElse(-1);
    long otherCheckpoint = ObjectNames.parseCheckpoint(otherName).orElse(-1);
    return checkpoint == otherCheckpoint
        ? ObjectNames.parseEpoch(name).orElse(-1) > ObjectNames.parseEpoch(otherName).orElse(-1)
        : checkpoint > otherCheckpoint;
  }
}
