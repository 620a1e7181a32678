package dev.weir.runtime.protocol;

/**
 * A worker's part of {@code attempt} waits for a {@code server} that does not respond.
 *
 * @param silenceNanos the time since the waiting step has last made progress, or 0 if it is unknown
 */
public record ServerStall(AttemptId attempt, ServerId server, long silenceNanos, String message) {}
