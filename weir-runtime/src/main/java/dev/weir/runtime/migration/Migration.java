package dev.weir.runtime.migration;

import com.fasterxml.jackson.databind.node.ObjectNode;

/** Converts the documents of one kind to the current version. */
@FunctionalInterface
public interface Migration {
  /** For a kind whose later versions only add components, which are then 0 or null. */
  Migration NONE = (_, _) -> {};

  /** Changes {@code document} in place. {@code storedVersion} is below the current one. */
  void migrateDocument(ObjectNode document, int storedVersion);
}
