package dev.weir.iceberg;

import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/** Walks a table's snapshots back, also through expired ones that earlier metadata files have. */
final class SnapshotHistory {
  private final FileIO io;
  private final Deque<TableMetadata.MetadataLogEntry> unreadFiles;
  private TableMetadata metadata;

  SnapshotHistory(Table table) {
    io = table.io();
    metadata = ((HasTableOperations) table).operations().current();
    unreadFiles = new ArrayDeque<>(metadata.previousFiles());
  }

  /** Returns null if {@code snapshot} has no parent, or no metadata file has it any more. */
  @Nullable Snapshot findParent(Snapshot snapshot) {
    Long parentId = snapshot.parentId();
    if (parentId == null) return null;
    while (metadata.snapshot(parentId) == null && !unreadFiles.isEmpty()) {
      try {
        metadata = TableMetadataParser.read(io, unreadFiles.removeLast().file());
      } catch (NotFoundException _) {
        return null; // Files are deleted oldest first.
      }
    }
    return metadata.snapshot(parentId);
  }
}
