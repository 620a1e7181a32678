package dev.weir.connectors.kafka.source;

import dev.weir.connectors.kafka.KafkaLocation;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The latest metadata of each topic, which the readers of a process share and which outlives them.
 * So a reader that opens after a rollback asks its leaders at once. Thread-safe. Stale metadata
 * costs only time, because a leader refuses a fetch with another topic id or leader epoch.
 */
final class MetadataCache {
  static final MetadataCache PROCESS = new MetadataCache();

  static final long MAX_AGE_MILLIS = 30_000;

  record Entry(TopicMetadata metadata, long fetchedMillis) {}

  /** The location selects the listener, and so the addresses of the brokers. */
  private record Key(String location, TopicIdentity topic) {}

  private final Map<Key, Entry> entries = new HashMap<>();

  synchronized @Nullable Entry findEntry(
      KafkaLocation location, TopicIdentity topic, long nowMillis) {
    entries.values().removeIf(entry -> entry.fetchedMillis() + MAX_AGE_MILLIS <= nowMillis);
    return entries.get(new Key(location.toString(), topic));
  }

  synchronized Entry addEntry(KafkaLocation location, TopicMetadata metadata, long nowMillis) {
    Entry entry = new Entry(metadata, nowMillis);
    entries.put(new Key(location.toString(), metadata.identity()), entry);
    return entry;
  }
}
