package dev.weir.client.internal;

import dev.weir.state.KeyGroups;
import java.util.List;

/**
 * Which worker answers the reads of each key of a job.
 *
 * @param taskOwners for each task index, an index into {@code workerUrls}
 */
public record ReadRoutes(List<String> workerUrls, List<Integer> taskOwners) {
  /** {@code keyHash} is the {@link KeyGroups#hashKey} of the encoded key. */
  public String findWorkerUrl(long keyHash) {
    return workerUrls.get(taskOwners.get(KeyGroups.getOwnerIndex(keyHash, taskOwners.size())));
  }
}
