package dev.weir.runtime.protocol;

import dev.weir.runtime.checkpoint.DocumentFormat;
import dev.weir.runtime.platform.MetadataStore;
import java.io.IOException;
import java.util.Optional;

/**
 * The latest term whose leader some worker could not reach. It tells a leader that is cut off from
 * one whose workers are down. It is only a hint: safety does not depend on it.
 */
public record UnreachableLeader(long term) {
  static final DocumentFormat<UnreachableLeader> FORMAT =
      new DocumentFormat<>("unreachable", 1, UnreachableLeader.class);
  private static final String KEY = "unreachable-leader";

  /** Returns whether {@code term} or a later one was reported. Blocks. */
  public static boolean isReported(MetadataStore metadata, long term) throws IOException {
    return coversTerm(metadata.readEntry(KEY), term);
  }

  /** Returns a number that changes with each report. Blocks. */
  public static long readVersion(MetadataStore metadata) throws IOException {
    return getVersion(metadata.readEntry(KEY));
  }

  /** Returns whether {@code term} is reported after the call. Blocks. */
  static boolean reportTerm(MetadataStore metadata, long term) throws IOException {
    Optional<MetadataStore.Entry> entry = metadata.readEntry(KEY);
    return coversTerm(entry, term + 1)
        || metadata.compareAndSet(
            KEY, getVersion(entry), FORMAT.encodeDocument(new UnreachableLeader(term)))
        || isReported(metadata, term);
  }

  private static long getVersion(Optional<MetadataStore.Entry> entry) {
    return entry.map(MetadataStore.Entry::version).orElse(MetadataStore.ABSENT);
  }

  private static boolean coversTerm(Optional<MetadataStore.Entry> entry, long term)
      throws IOException {
    return entry.isPresent() && FORMAT.decodeDocument(KEY, entry.get().value()).term() >= term;
  }
}
