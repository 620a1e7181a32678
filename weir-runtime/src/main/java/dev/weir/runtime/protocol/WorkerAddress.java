package dev.weir.runtime.protocol;

/** One worker process. {@code name} survives a restart, and {@code instanceId} does not. */
public record WorkerAddress(String name, String instanceId, String address) {}
