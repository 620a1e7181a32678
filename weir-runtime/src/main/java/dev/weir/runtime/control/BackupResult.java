package dev.weir.runtime.control;

import java.util.List;

/**
 * A complete backup.
 *
 * @param copiedByteCount the bytes of the tables that the store did not have yet
 */
public record BackupResult(
    String name,
    long checkpoint,
    long stateByteCount,
    long copiedByteCount,
    List<String> warnings) {}
