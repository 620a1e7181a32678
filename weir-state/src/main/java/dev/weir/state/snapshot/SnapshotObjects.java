package dev.weir.state.snapshot;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import dev.weir.state.table.TableLocation;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Stores the objects of one snapshot, and collects its small tables for its {@link
 * dev.weir.state.SnapshotPart}. A call that repeats a successful one has no effect, so that a
 * failed snapshot can be written again from its start.
 */
final class SnapshotObjects {
  private final ObjectStore objects;
  private final LocalCopies localCopies;
  private final int maxInlineBytes;
  private final Map<String, UploadNames> namesByFirstName = new HashMap<>();
  private final Map<String, TableLocation> locationsByFirstName = new HashMap<>();
  private final Map<TableLocation, byte[]> inlineTables = new LinkedHashMap<>();
  private int inlineBytes;
  private long uploadedBytes;

  SnapshotObjects(ObjectStore objects, LocalCopies localCopies, int maxInlineBytes) {
    this.objects = objects;
    this.localCopies = localCopies;
    this.maxInlineBytes = maxInlineBytes;
  }

  /** Only a small run is inlined: compaction replaces it soon, and so releases its bundle. */
  TableLocation storeTable(String name, byte[] bytes, int length, boolean isWholeRun)
      throws IOException {
    TableLocation location = locationsByFirstName.get(name);
    if (location != null) return location;
    if (isWholeRun && length <= maxInlineBytes - inlineBytes) {
      location = addInlineTable(Arrays.copyOf(bytes, length));
      locationsByFirstName.put(name, location);
      return location;
    }
    location = storeObject(name, bytes, length);
    localCopies.writeCopy(location, bytes, length);
    return location;
  }

  /** Adds a table to the snapshot's part. Unlike the other calls, it must not be repeated. */
  TableLocation addInlineTable(byte[] table) {
    TableLocation location = TableLocation.createInline(inlineBytes);
    inlineTables.put(location, table);
    inlineBytes += table.length;
    return location;
  }

  int getMaxInlineBytes() {
    return maxInlineBytes;
  }

  TableLocation storeObject(String name, byte[] bytes, int length) throws IOException {
    TableLocation location = locationsByFirstName.get(name);
    if (location != null) return location;
    location = new TableLocation(objects.uploadObject(getNames(name), bytes, length), 0);
    locationsByFirstName.put(name, location);
    uploadedBytes += length;
    return location;
  }

  UploadNames getNames(String firstName) {
    return namesByFirstName.computeIfAbsent(firstName, UploadNames::new);
  }

  int getInlineBytes() {
    return inlineBytes;
  }

  /** Returns the size of the separate objects. */
  long getUploadedBytes() {
    return uploadedBytes;
  }

  /** Returns the inline tables, followed by {@code root}. */
  byte[] encodePart(byte[] root) {
    ByteArrayOutput part = new ByteArrayOutput(inlineBytes + root.length);
    inlineTables.values().forEach(table -> part.writeBytes(table, 0, table.length));
    part.writeBytes(root, 0, root.length);
    return part.toByteArray();
  }

  /** Moves the inline tables, which are now stored at {@code inlineStart}, to the disk cache. */
  void cacheInlineTables(TableLocation inlineStart) {
    inlineTables.forEach(
        (location, table) ->
            localCopies.writeCopy(location.resolveLocation(inlineStart), table, table.length));
    inlineTables.clear();
  }
}
