package dev.weir.api.read;

import org.jspecify.annotations.Nullable;

/**
 * What a client has requested from a {@link StateRead}.
 *
 * @param range the requested part of the key's history, or null
 * @param watermark the function's watermark at the checkpoint; all timers up to it have fired
 */
public record ReadRequest<K>(K key, @Nullable TimeRange range, long watermark) {}
