package dev.weir.api.source;

/** The condition of a partition after a read. */
public enum ReadStatus {
  /** More records can be read at once. */
  AVAILABLE,
  /** The partition has, or may have, a backlog that is being fetched. */
  FETCHING,
  /** The partition has nothing more to read at present. */
  CAUGHT_UP,
  /** Bounded input was read to its end. */
  FINISHED
}
