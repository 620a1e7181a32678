package dev.weir.iceberg;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.PropertyUtil;

/**
 * Establishes which checkpoint a table shows after other engines have changed it.
 *
 * <p>The properties outlast a rollback, a replacement and an overwrite, so they need evidence:
 * either no overwrite follows a snapshot of the sink, or the table still has a file with rows of
 * the last commit.
 */
final class TableLineage {
  /** The checkpoint of a table's latest rows, as a table property and in a snapshot's summary. */
  static final String CHECKPOINT_PROPERTY = "weir.checkpoint";

  /** The sequence number of the snapshot that has added the files of that checkpoint. */
  static final String SEQUENCE_PROPERTY = "weir.sequence-number";

  /** A snapshot that shows that checkpoint. An operator may set it to declare that. */
  static final String SNAPSHOT_PROPERTY = "weir.snapshot-id";

  private TableLineage() {}

  /**
   * Returns the checkpoint of the latest rows that readers of {@code table} see, 0 without any, or
   * empty if there is no evidence for the checkpoint in its properties.
   */
  static OptionalLong findCheckpoint(Table table) {
    if (table.currentSnapshot() == null) return OptionalLong.of(0);
    Map<String, String> properties = table.properties();
    long checkpoint = PropertyUtil.propertyAsLong(properties, CHECKPOINT_PROPERTY, 0);
    long sequenceNumber = PropertyUtil.propertyAsLong(properties, SEQUENCE_PROPERTY, 0);
    String knownId = properties.getOrDefault(SNAPSHOT_PROPERTY, "");
    SnapshotHistory history = new SnapshotHistory(table);
    boolean hasAddedRows = false;
    for (Snapshot snapshot = table.currentSnapshot();
        snapshot != null;
        snapshot = history.findParent(snapshot)) {
      String summary = snapshot.summary().get(CHECKPOINT_PROPERTY);
      if (summary != null) return OptionalLong.of(Long.parseLong(summary));
      if (knownId.equals(Long.toString(snapshot.snapshotId()))) return OptionalLong.of(checkpoint);
      if (snapshot.sequenceNumber() < sequenceNumber) return OptionalLong.empty();
      if (!DataOperations.REPLACE.equals(snapshot.operation())) {
        hasAddedRows |= snapshot.summary().containsKey(SnapshotSummary.ADDED_FILES_PROP);
        // An overwrite may also be a delete and then an append.
        if (hasAddedRows && !DataOperations.APPEND.equals(snapshot.operation())) break;
      }
      if (knownId.equals(String.valueOf(snapshot.parentId()))) return OptionalLong.of(checkpoint);
    }
    return checkpoint == 0 || hasFileOfCommit(table, checkpoint, sequenceNumber)
        ? OptionalLong.of(checkpoint)
        : OptionalLong.empty();
  }

  static boolean hasCheckpoint(Table table, long checkpoint) {
    return findCheckpoint(table).equals(OptionalLong.of(checkpoint));
  }

  private static boolean hasFileOfCommit(Table table, long checkpoint, long sequenceNumber) {
    for (ManifestFile manifest : table.currentSnapshot().allManifests(table.io())) {
      try (ManifestReader<?> files =
          manifest.content() == ManifestContent.DATA
              ? ManifestFiles.read(manifest, table.io(), table.specs())
              : ManifestFiles.readDeleteManifest(manifest, table.io(), table.specs())) {
        for (ContentFile<?> file : files) {
          if (Objects.equals(file.dataSequenceNumber(), sequenceNumber)
              || hasLastRowOf(table, file, checkpoint)) return true;
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    return false;
  }

  private static boolean hasLastRowOf(Table table, ContentFile<?> file, long checkpoint) {
    Types.NestedField field = table.schema().findField(TableDefinitions.CHECKPOINT_COLUMN);
    Map<Integer, ByteBuffer> bounds = file.upperBounds();
    ByteBuffer bound = field == null || bounds == null ? null : bounds.get(field.fieldId());
    return bound != null
        && Conversions.<Long>fromByteBuffer(Types.LongType.get(), bound) == checkpoint;
  }
}
