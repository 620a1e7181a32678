package dev.weir.runtime.read;

import dev.weir.api.read.TimeRange;
import org.jspecify.annotations.Nullable;

/**
 * A client's read.
 *
 * @param key plain text for a string, and JSON for any other type
 * @param minCheckpoint the lowest checkpoint from which the client accepts an answer
 * @param jobId the job to which {@code minCheckpoint} belongs, or null for any with that name
 */
public record ReadCall(
    String jobName,
    String readName,
    String key,
    @Nullable TimeRange range,
    long minCheckpoint,
    @Nullable String jobId) {}
