package dev.weir.runtime.protocol;

/** What a probe of a worker exercises. */
public enum Resource {
  /** The stores, the inputs and the output of a job. */
  SERVERS,
  PROCESSOR,
  DISK,
  LINK
}
