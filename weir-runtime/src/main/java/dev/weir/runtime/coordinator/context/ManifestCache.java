package dev.weir.runtime.coordinator.context;

import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.protocol.Failure;
import dev.weir.state.storage.ObjectStore;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the manifests that a job still needs in memory, so that neither a recovery nor a
 * publication has to read one. Runs in the leader's event loop.
 */
public final class ManifestCache {
  /** A sink that is further behind reads its manifests from the store. */
  private static final int MAX_UNPUBLISHED_COUNT = 2;

  private final ObjectStore objects;
  private final Map<String, CheckpointManifest> manifestsByName = new HashMap<>();

  public ManifestCache(ObjectStore objects) {
    this.objects = objects;
  }

  public void addManifest(CheckpointRef ref, CheckpointManifest manifest) {
    manifestsByName.put(ref.manifestObject(), manifest);
  }

  public Optional<CheckpointManifest> findManifest(@Nullable CheckpointRef ref) {
    return Optional.ofNullable(ref).map(present -> manifestsByName.get(present.manifestObject()));
  }

  /** Calls one of the handlers later, in {@code loop}. */
  public void loadManifest(
      CheckpointRef ref,
      EventLoop loop,
      Retrier retrier,
      Consumer<CheckpointManifest> resultHandler,
      Consumer<Failure> failureHandler) {
    String action = "read checkpoint " + ref.checkpoint();
    findManifest(ref)
        .ifPresentOrElse(
            manifest -> loop.execute(() -> resultHandler.accept(manifest)),
            () ->
                loop.runBlocking(
                    () ->
                        retrier.callUntilSuccess(
                            action,
                            () ->
                                CheckpointManifest.FORMAT.readDocument(
                                    objects, ref.manifestObject())),
                    manifest -> {
                      addManifest(ref, manifest);
                      resultHandler.accept(manifest);
                    },
                    thrown -> failureHandler.accept(Failure.classifyFailure(action, thrown))));
  }

  public void evictUnneeded(CheckpointLog log) {
    manifestsByName
        .keySet()
        .retainAll(
            Stream.concat(
                    Stream.of(log.saved(), log.published()).filter(Objects::nonNull),
                    log.unpublished().reversed().stream().limit(MAX_UNPUBLISHED_COUNT))
                .map(CheckpointRef::manifestObject)
                .toList());
  }
}
