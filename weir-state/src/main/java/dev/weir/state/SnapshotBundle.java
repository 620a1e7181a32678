package dev.weir.state;

import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The parts of several tasks' snapshots, which are stored as one object, because a checkpoint's
 * time is mostly that of its requests (journal/state-uploads.md).
 */
public record SnapshotBundle(List<SnapshotPart> parts) {
  /** A bundle is kept while any of its tables is used, so this also bounds the unused bytes. */
  public static final int MAX_BYTES = 8 << 20;

  /** Divides {@code parts} into bundles, in their order. */
  public static List<SnapshotBundle> groupParts(List<SnapshotPart> parts) {
    List<List<SnapshotPart>> groups = new ArrayList<>();
    long groupBytes = 0;
    for (SnapshotPart part : parts) {
      if (groups.isEmpty() || groupBytes + part.bytes().length > MAX_BYTES) {
        groups.add(new ArrayList<>());
        groupBytes = 0;
      }
      groups.getLast().add(part);
      groupBytes += part.bytes().length;
    }
    return groups.stream().map(SnapshotBundle::new).toList();
  }

  /**
   * Stores the parts, unless all are empty, and returns their handles in the same order. It blocks,
   * and may be called again after an exception.
   */
  public List<StateHandle> uploadBundle(ObjectStore objects, UploadNames names) throws IOException {
    byte[] content = encodeBundle(new byte[0]);
    return completeSnapshots(content.length == 0 ? "" : objects.uploadObject(names, content), 0);
  }

  public int countBytes() {
    return parts.stream().mapToInt(part -> part.bytes().length).sum();
  }

  /** Returns {@code prefix}, followed by the parts. */
  public byte[] encodeBundle(byte[] prefix) {
    if (countBytes() == 0) return prefix;
    ByteBuffer content = ByteBuffer.allocate(prefix.length + countBytes()).put(prefix);
    parts.forEach(part -> content.put(part.bytes()));
    return content.array();
  }

  /**
   * Returns the handles of the parts, which are durable in {@code name} from {@code startOffset}.
   */
  public List<StateHandle> completeSnapshots(String name, int startOffset) throws IOException {
    List<StateHandle> handles = new ArrayList<>();
    int offset = startOffset;
    for (SnapshotPart part : parts) {
      handles.add(part.completion().completeSnapshot(name, offset));
      offset += part.bytes().length;
    }
    return handles;
  }
}
