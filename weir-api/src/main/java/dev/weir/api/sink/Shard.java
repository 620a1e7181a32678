package dev.weir.api.sink;

/**
 * One ordered part of an output stream, such as a Kafka partition. One writer publishes all of a
 * checkpoint's chunks of a shard.
 */
public record Shard(String stream, int index) {}
