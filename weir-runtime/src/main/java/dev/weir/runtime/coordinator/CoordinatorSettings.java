package dev.weir.runtime.coordinator;

/**
 * The settings of a coordinator.
 *
 * @param name unique in the cluster; a restarted leader with the same name takes over at once
 * @param httpAddress where clients reach it, or empty
 * @param resumesJobs whether active jobs continue by themselves, or only when they are submitted
 *     again
 * @param isSelfContained whether a copy of the metadata would have its own snapshot store too
 * @param maxRereadBytes the size up to which an upgrade reads a job's whole state before its switch
 */
public record CoordinatorSettings(
    String name,
    long pid,
    String httpAddress,
    boolean resumesJobs,
    boolean isSelfContained,
    long maxRereadBytes) {
  public static final long DEFAULT_MAX_REREAD_BYTES = 256 << 20;

  public CoordinatorSettings(String name, long pid, String httpAddress, boolean resumesJobs) {
    this(
        name, pid, httpAddress, resumesJobs, /* isSelfContained= */ true, DEFAULT_MAX_REREAD_BYTES);
  }
}
