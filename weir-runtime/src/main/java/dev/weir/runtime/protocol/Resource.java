package dev.weir.runtime.protocol;

/** What a probe of a worker exercises. */
public enum Resource {
  /** The stores, the inputs and the output of a job. */
  SERVERS,
  PROCESSOR,
  /** The probe of {@link #PROCESSOR}, for a check whose outcome is a planned switch. */
  PROCESSOR_SHARE,
  DISK,
  LINK
}
