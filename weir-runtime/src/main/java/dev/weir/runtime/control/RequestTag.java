package dev.weir.runtime.control;

import org.jspecify.annotations.Nullable;

/**
 * What all attempts of one request have in common.
 *
 * @param id gives each repetition the outcome of the first attempt; null if each attempt is new
 * @param expectedGeneration the generation of the job's spec that the request replaces, or null for
 *     the one at its arrival
 */
public record RequestTag(@Nullable String id, @Nullable Long expectedGeneration) {
  public static final RequestTag NONE = new RequestTag(null, null);

  public RequestTag(@Nullable String id) {
    this(id, null);
  }

  public RequestTag withDefaultGeneration(long generation) {
    return expectedGeneration == null ? new RequestTag(id, generation) : this;
  }
}
