package dev.weir.api.read;

import org.jspecify.annotations.Nullable;

/**
 * Builds the answer to a client's read of one key. Its states show that key as of a published
 * checkpoint. A worker has several instances, and one thread calls an instance at a time.
 *
 * <p>A call may be repeated, so it must have no side effect. Its changes of state are discarded.
 */
@FunctionalInterface
public interface StateRead<K> {
  /**
   * Returns the value that the client receives as JSON, with field names in snake case.
   *
   * @throws IllegalArgumentException to refuse the request with that message
   */
  @Nullable Object answerRequest(ReadRequest<K> request);
}
