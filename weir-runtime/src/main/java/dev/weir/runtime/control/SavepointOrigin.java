package dev.weir.runtime.control;

/**
 * A savepoint of another job. Its objects are copied.
 *
 * @param jobName a job of this cluster, or else the id of a job in the snapshot store, of which any
 *     stored checkpoint may be named
 * @param isInputReplaced whether to read the new job's input from its start instead of from the
 *     saved positions
 * @param isOldOutputIgnored whether a job that is named by its id may be continued although its
 *     output does not end exactly at {@code checkpoint}
 */
public record SavepointOrigin(
    String jobName, long checkpoint, boolean isInputReplaced, boolean isOldOutputIgnored) {}
