package dev.weir.runtime.protocol;

/** What a probe of a worker's machine exercises. */
public enum Resource {
  PROCESSOR,
  /** The probe of {@link #PROCESSOR}, for a check whose outcome is a planned switch. */
  PROCESSOR_SHARE,
  DISK,
  LINK
}
