package dev.weir.runtime.platform;

import dev.weir.state.storage.ObjectStore;

/** Everything through which a coordinator or worker reaches the outside. */
public record Platform(
    Scheduler scheduler,
    Transport transport,
    MetadataStore metadata,
    ObjectStore objects,
    ProtocolObserver observer) {
  public Platform withScheduler(Scheduler otherScheduler) {
    return new Platform(otherScheduler, transport, metadata, objects, observer);
  }

  public Platform withObjects(ObjectStore otherObjects) {
    return new Platform(scheduler, transport, metadata, otherObjects, observer);
  }
}
