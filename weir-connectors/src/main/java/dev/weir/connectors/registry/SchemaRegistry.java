package dev.weir.connectors.registry;

import dev.weir.api.ConfigurationException;
import dev.weir.api.source.InvalidRecordException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.avro.Schema;

/**
 * The schemas of one subject's context in a registry, which the readers of a source share.
 * Thread-safe; no read blocks.
 *
 * <p>Invariant: only a schema decides about a record. No failure does, not even "not found",
 * because a replay could get another answer.
 */
public final class SchemaRegistry {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** A reader that awaits a schema starts the next try well within this time. */
  private static final Duration FAILURE_EXPIRY = Duration.ofSeconds(5);

  private record Failure(String message, long timeNanos) {
    boolean isExpired() {
      return System.nanoTime() - timeNanos >= FAILURE_EXPIRY.toNanos();
    }
  }

  /** Loads the client properties anew for each try, so that credentials can be replaced. */
  @FunctionalInterface
  public interface PropertyLoader {
    Map<String, Object> loadProperties() throws IOException;
  }

  private final URI url;
  private final String subject;
  private final PropertyLoader propertyLoader;
  private final Map<SchemaId, Optional<Schema>> schemasById = new ConcurrentHashMap<>();
  private final Map<SchemaId, CompletableFuture<Void>> lookupsById = new ConcurrentHashMap<>();
  private final Map<SchemaId, Failure> failuresById = new ConcurrentHashMap<>();

  public SchemaRegistry(URI url, String subject, PropertyLoader propertyLoader) {
    this.subject = subject;
    this.url = url;
    this.propertyLoader = propertyLoader;
  }

  private Optional<String> findOutage(SchemaId id) {
    return Optional.ofNullable(failuresById.get(id))
        .filter(failure -> isAwaited(id, failure))
        .map(Failure::message);
  }

  private boolean isAwaited(SchemaId id, Failure failure) {
    CompletableFuture<Void> lookup = lookupsById.get(id);
    return (lookup != null && !lookup.isDone()) || !failure.isExpired();
  }

  /** Throws unless the registry answers this process and accepts its credentials. It blocks. */
  public void checkReachable() throws IOException {
    try (RegistryClient client = new RegistryClient(url, propertyLoader.loadProperties())) {
      client.checkReachable();
    } catch (IOException exception) {
      throw new IOException(
          "Cannot reach the Schema Registry at %s: %s".formatted(url, exception.getMessage()),
          exception);
    }
  }

  /** Returns the schema, or starts one try to look it up and throws SchemaPendingException. */
  Schema getAvroSchema(SchemaId id) throws InvalidRecordException {
    Optional<Schema> schema = schemasById.get(id);
    if (schema == null) throw new SchemaPendingException(startLookup(id), () -> findOutage(id));
    return schema.orElseThrow(
        () -> new InvalidRecordException("schema id %s is not an Avro schema".formatted(id)));
  }

  private CompletableFuture<Void> startLookup(SchemaId id) {
    return lookupsById.compute(
        id,
        (_, lookup) ->
            lookup != null && !lookup.isDone()
                ? lookup
                : CompletableFuture.runAsync(
                    () -> fetchSchema(id),
                    Thread.ofPlatform().daemon().name("weir-schema-lookup")::start));
  }

  private void fetchSchema(SchemaId id) {
    if (schemasById.containsKey(id)) return;
    try (RegistryClient client = new RegistryClient(url, propertyLoader.loadProperties())) {
      schemasById.put(id, client.fetchAvroSchema(id, subject));
      failuresById.remove(id);
    } catch (IOException | RuntimeException exception) {
      boolean isMessageSafe =
          exception instanceof IOException || exception instanceof ConfigurationException;
      String message =
          "Cannot get schema id %s from the Schema Registry at %s: %s"
              .formatted(
                  id, url, isMessageSafe ? exception.getMessage() : exception.getClass().getName());
      failuresById.put(id, new Failure(message, System.nanoTime()));
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }
}
