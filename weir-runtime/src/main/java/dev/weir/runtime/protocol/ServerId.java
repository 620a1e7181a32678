package dev.weir.runtime.protocol;

/**
 * One resource that a job needs on each of its workers.
 *
 * @param name that of the source or sink, or empty
 */
public record ServerId(Kind kind, String name) {
  public static final ServerId STORES = new ServerId(Kind.STORES, "");
  public static final ServerId DISK = new ServerId(Kind.DISK, "");

  /** The kinds, by how much of a job stops without them, most first. */
  public enum Kind {
    /** The snapshot store and the metadata store. */
    STORES,
    /** The worker's own directory. */
    DISK,
    SOURCE,
    SINK,
    /** The throughput of the link to a sink. */
    SINK_LINK
  }

  public static ServerId ofSource(String name) {
    return new ServerId(Kind.SOURCE, name);
  }

  public static ServerId ofSink(String name) {
    return new ServerId(Kind.SINK, name);
  }

  public static ServerId ofSinkLink(String name) {
    return new ServerId(Kind.SINK_LINK, name);
  }

  /** Returns the object of a sentence whose subject is a worker. */
  public String describeServer() {
    return switch (kind) {
      case STORES -> "the snapshot store or the metadata store";
      case DISK -> "its local disk";
      case SOURCE -> "the source " + name;
      case SINK -> "the sink " + name;
      case SINK_LINK -> "the sink %s at a similar rate".formatted(name);
    };
  }
}
