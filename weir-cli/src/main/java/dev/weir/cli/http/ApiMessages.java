package dev.weir.cli.http;

import dev.weir.runtime.control.CheckpointLocation;
import org.jspecify.annotations.Nullable;

/** The bodies of the API that are not types of {@code dev.weir.runtime.control}. */
public final class ApiMessages {
  private ApiMessages() {}

  /**
   * What a coordinator knows of the election.
   *
   * @param isLeader whether it leads, as the metadata store has confirmed
   * @param isUnconfirmed whether it leads without that confirmation
   * @param leaderUrl empty if the coordinator knows no leader
   * @param deduplicatesRequests whether it recognizes a repeated {@code request_id}; absent in
   *     earlier revisions
   */
  public record Leadership(
      boolean isLeader,
      boolean isUnconfirmed,
      long term,
      String leaderUrl,
      boolean deduplicatesRequests) {}

  public record Savepoint(long savepoint) {}

  public record Generation(long generation) {}

  public record Rescale(int parallelism) {}

  /** A checkpoint and the location of the snapshot store that holds it. */
  public record LatestCheckpoint(String snapshots, CheckpointLocation location) {}

  /** {@code requestId} is present if no attempt with that id has taken effect. */
  public record Failure(String error, @Nullable String requestId) {}
}
