package dev.weir.api.sink;

/**
 * The removal of one key's state from a keyed function.
 *
 * @param key plain text for a string key, and JSON for any other type
 */
public record Erasure(String function, String key) {}
