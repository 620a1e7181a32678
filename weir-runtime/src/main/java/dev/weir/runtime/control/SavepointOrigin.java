package dev.weir.runtime.control;

/**
 * A savepoint of another job in the same cluster. Its objects are copied.
 *
 * @param isInputReplaced whether to read the new job's input from its start instead of from the
 *     saved positions
 */
public record SavepointOrigin(String jobName, long checkpoint, boolean isInputReplaced) {}
