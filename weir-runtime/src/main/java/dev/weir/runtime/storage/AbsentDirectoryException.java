package dev.weir.runtime.storage;

import java.io.IOException;
import java.nio.file.Path;

/** The directory of a snapshot store is absent. That is an outage, and not a loss of objects. */
public final class AbsentDirectoryException extends IOException {
  private static final long serialVersionUID = 1;

  AbsentDirectoryException(Path root, Path expectedPath) {
    super(
        "The snapshot directory %s is absent or is not mounted: %s does not exist"
            .formatted(root, expectedPath));
  }
}
