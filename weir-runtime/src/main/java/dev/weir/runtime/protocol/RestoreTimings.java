package dev.weir.runtime.protocol;

/**
 * How one worker restored its tasks. The first three times are those at which a part was complete,
 * counted from the receipt of the deployment.
 *
 * @param readMillis the time during which at least one read of the snapshot store was in progress
 */
public record RestoreTimings(
    long jobLoadMillis,
    long sourceMillis,
    long stateMillis,
    int readCount,
    long readByteCount,
    long readMillis) {}
