package dev.weir.connectors;

/**
 * A path with a wrong MTU drops only full-size packets. A reachability check therefore transfers
 * one in each direction in which the job does, and in no other, where the job tolerates the fault.
 */
public final class ProbeSize {
  /**
   * Exceeds a jumbo frame, and fits TCP's initial congestion window, so it takes one round trip.
   */
  public static final int FULL_PACKET_BYTES = 10 << 10;

  private ProbeSize() {}
}
