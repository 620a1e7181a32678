package dev.weir.state.storage;

/** The name and size of a stored object. */
public record ObjectInfo(String name, long byteCount) {}
