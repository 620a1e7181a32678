package dev.weir.runtime.coordinator;

/**
 * The identity of a coordinator.
 *
 * @param name unique in the cluster; a restarted leader with the same name takes over at once
 * @param httpAddress where clients reach it, or empty
 * @param resumesJobs whether active jobs continue by themselves, or only when they are submitted
 *     again
 */
public record CoordinatorSettings(String name, long pid, String httpAddress, boolean resumesJobs) {}
