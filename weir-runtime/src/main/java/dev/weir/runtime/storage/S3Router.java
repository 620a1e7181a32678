package dev.weir.runtime.storage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the endpoint of a request and the key of an upload. Thread-safe. Without a {@link
 * MinioLayout}, requests are spread evenly and any key serves. With one, a request goes to a server
 * that stores the object, and an upload avoids the <em>set</em> of a server that does not respond,
 * because a write waits for all servers of its set. See journal/frozen-store.md.
 */
final class S3Router {
  /** With 16 sets of which one is usable, this finds it in 98% of all calls. */
  private static final int MAX_CANDIDATE_KEY_COUNT = 64;

  private final List<S3Endpoint> endpoints;
  private final @Nullable MinioLayout layout;
  private final String bucket;
  private final List<List<S3Endpoint>> sets;
  private final AtomicInteger requestCounter =
      new AtomicInteger(ThreadLocalRandom.current().nextInt());

  S3Router(List<S3Endpoint> endpoints, @Nullable MinioLayout layout, String bucket) {
    this.endpoints = endpoints;
    this.layout = layout;
    this.bucket = bucket;
    sets =
        endpoints.stream()
            .gather(Gatherers.windowFixed(layout == null ? 1 : layout.getSetSize()))
            .toList();
  }

  boolean hasLayout() {
    return layout != null;
  }

  /** Returns {@code endpoint} and the other servers that each of its own objects depends on. */
  List<S3Endpoint> getSet(S3Endpoint endpoint) {
    return sets.get(endpoints.indexOf(endpoint) / sets.getFirst().size());
  }

  /**
   * Returns the first usable endpoint in the order of preference for {@code key}, which is null for
   * a request about no single object. If there is none, it returns the best unusable one. It never
   * returns {@code refusingEndpoint}, which must not be the only endpoint.
   */
  S3Endpoint selectEndpoint(
      @Nullable String key,
      @Nullable S3Endpoint slowEndpoint,
      @Nullable S3Endpoint refusingEndpoint) {
    int rotation = requestCounter.getAndIncrement();
    List<S3Endpoint> candidates = new ArrayList<>(endpoints);
    Collections.rotate(candidates, rotation);
    if (layout != null && key != null) {
      List<S3Endpoint> servers = new ArrayList<>(findServers(layout, key));
      Collections.rotate(servers.subList(0, layout.getDataShardCount()), rotation);
      candidates.addAll(0, servers);
    } else if (layout != null) {
      candidates.addAll(0, candidates.stream().filter(this::isInHealthySet).toList());
    }
    candidates.removeIf(endpoint -> endpoint.equals(refusingEndpoint));
    S3Endpoint best = candidates.getFirst();
    S3Endpoint usableEndpoint = null;
    for (S3Endpoint endpoint : candidates) {
      if (!endpoint.isExcluded() && !endpoint.isSilent()) {
        if (!endpoint.equals(slowEndpoint)) return endpoint;
        usableEndpoint = endpoint;
      } else if (endpoint.isPreferredTo(best)) {
        best = endpoint;
      }
    }
    return usableEndpoint == null ? best : usableEndpoint;
  }

  /** Takes names until one is in a set that is as healthy as any. Its key has {@code keyPrefix}. */
  String selectName(String keyPrefix, Supplier<String> names) {
    String name = names.get();
    if (layout == null) return name;
    for (int count = 1; count < MAX_CANDIDATE_KEY_COUNT; count++) {
      S3Endpoint.Health health = computeHealth(findServers(layout, keyPrefix + name));
      if (sets.stream().allMatch(set -> computeHealth(set).compareTo(health) >= 0)) break;
      name = names.get();
    }
    return name;
  }

  /** Returns a key that starts with {@code firstKey}, and depends only on the endpoint's set. */
  String findProbeKey(String firstKey, S3Endpoint endpoint) {
    return Stream.iterate(0, index -> index + 1)
        .map(index -> index == 0 ? firstKey : firstKey + index)
        .filter(key -> layout == null || findServers(layout, key).contains(endpoint))
        .findFirst()
        .orElseThrow();
  }

  private List<S3Endpoint> findServers(MinioLayout knownLayout, String key) {
    return knownLayout.findServers(bucket, key).stream().map(endpoints::get).toList();
  }

  private boolean isInHealthySet(S3Endpoint endpoint) {
    return computeHealth(getSet(endpoint)) == S3Endpoint.Health.HEALTHY;
  }

  private static S3Endpoint.Health computeHealth(List<S3Endpoint> set) {
    return set.stream().map(S3Endpoint::getHealth).max(Comparator.naturalOrder()).orElseThrow();
  }
}
