package dev.weir.runtime.protocol;

import dev.weir.runtime.checkpoint.DocumentFormat;
import dev.weir.runtime.platform.MetadataStore;
import java.io.IOException;
import java.util.Optional;

/**
 * The leader. It rewrites the record in each tick, and each change of leader raises {@code term}.
 */
public record LeaderRecord(
    long term, String name, String instanceId, long pid, String address, String httpAddress) {
  public static final DocumentFormat<LeaderRecord> FORMAT =
      new DocumentFormat<>("leader", 1, LeaderRecord.class);
  public static final String KEY = "leader";

  /** Returns the latest leader, which may have died since. Blocks. */
  public static Optional<LeaderRecord> readLeader(MetadataStore metadata) throws IOException {
    Optional<MetadataStore.Entry> entry = metadata.readEntry(KEY);
    return entry.isEmpty()
        ? Optional.empty()
        : Optional.of(FORMAT.decodeDocument(KEY, entry.get().value()));
  }
}
