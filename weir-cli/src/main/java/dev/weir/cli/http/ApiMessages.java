package dev.weir.cli.http;

import dev.weir.runtime.control.CheckpointLocation;

/** The bodies of the API that are not types of {@code dev.weir.runtime.control}. */
public final class ApiMessages {
  private ApiMessages() {}

  /**
   * What a coordinator knows of the election.
   *
   * @param isLeader whether it leads, as the metadata store has confirmed
   * @param isUnconfirmed whether it leads without that confirmation
   * @param leaderUrl empty if the coordinator knows no leader
   */
  public record Leadership(boolean isLeader, boolean isUnconfirmed, long term, String leaderUrl) {}

  public record Savepoint(long savepoint) {}

  public record Rescale(int parallelism) {}

  /** A checkpoint and the location of the snapshot store that holds it. */
  public record LatestCheckpoint(String snapshots, CheckpointLocation location) {}

  public record Failure(String error) {}
}
