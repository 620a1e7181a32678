package dev.weir.runtime.imports;

import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.DocumentFormat;
import dev.weir.runtime.checkpoint.RecordJson;
import dev.weir.state.StateHandle;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The intermediate results of an import, below {@code work/}.
 *
 * <p>Invariant: a result is stored after the objects that it names. Its name starts with a key that
 * has the digest of all that it was computed from, so any result with that key is current.
 */
final class ImportObjects {
  static final String WORK_PREFIX = "work/";

  /**
   * An object with one segment for each key range; see {@link SegmentWriter}.
   *
   * @param segmentLengths by range; 0 for a range without rows
   * @param isCompressed false in version 1
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Spill(String objectName, int[] segmentLengths, boolean isCompressed) {}

  /** The rows of one partition of an input. */
  record PartitionRows(
      String digest,
      int inputIndex,
      PartitionPosition start,
      String description,
      long rowCount,
      List<Spill> spills) {}

  /** All partitions of one shard. */
  record ShardRows(List<PartitionRows> partitions) {}

  /** The state of one key range of one function. */
  record RangeState(StateHandle handle, long rowCount) {}

  /** The announcement of a manifest; see {@link StateImport}. Its key is the checkpoint id. */
  record Completion(int shard) {}

  /** One kind of result. */
  record Results<T>(String prefix, DocumentFormat<T> format) {
    private Results(String kind, Class<T> type) {
      this(WORK_PREFIX + kind + "/", new DocumentFormat<>("import-" + kind, 2, type, 32 << 10));
    }

    /** Returns the object's name. */
    String storeResult(ObjectStore objects, String key, T result) throws IOException {
      return objects.uploadObject(createNames(prefix + key), format.encodeDocument(result));
    }

    /** Returns the listed names of each key's results. */
    Map<String, List<String>> listNamesByKey(ObjectStore objects) throws IOException {
      return objects.listObjects(prefix).stream()
          .map(ObjectInfo::name)
          .collect(
              Collectors.groupingBy(name -> name.substring(prefix.length()).split("\\.", 2)[0]));
    }

    /**
     * Reads any of {@code names}. A store may list a try of an upload that was abandoned for
     * another, and then discard it.
     */
    T readResult(ObjectStore objects, List<String> names) throws IOException {
      for (String name : names.subList(0, names.size() - 1)) {
        try {
          return format.readDocument(objects, name);
        } catch (ObjectNotFoundException _) {
          // The next name may be the confirmed try.
        }
      }
      return format.readDocument(objects, names.getLast());
    }

    void deleteResults(ObjectStore objects, String keyPrefix) throws IOException {
      objects.deleteObjects(
          objects.listObjects(prefix).stream()
              .map(ObjectInfo::name)
              .filter(name -> name.startsWith(prefix + keyPrefix))
              .toList());
    }
  }

  static final Results<PartitionRows> PARTITIONS = new Results<>("partition", PartitionRows.class);
  static final Results<ShardRows> SHARDS = new Results<>("shard", ShardRows.class);
  static final Results<RangeState> RANGES = new Results<>("range", RangeState.class);
  static final Results<Completion> COMPLETIONS = new Results<>("completion", Completion.class);

  private ImportObjects() {}

  /** Returns names that start with {@code prefix}, and that no other process uses. */
  static UploadNames createNames(String prefix) {
    return new UploadNames(prefix + "." + UUID.randomUUID());
  }

  /** Returns 128 bits of the SHA-256 of {@code parts} as JSON. */
  static String computeDigest(Object... parts) {
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(RecordJson.encodeRecord(parts));
      return HexFormat.of().formatHex(digest, 0, 16);
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
