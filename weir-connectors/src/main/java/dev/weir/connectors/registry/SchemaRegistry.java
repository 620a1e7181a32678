package dev.weir.connectors.registry;

import dev.weir.api.ConfigurationException;
import dev.weir.api.source.InvalidRecordException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The schemas of one registry, which the readers of a source share. Thread-safe; no read blocks.
 *
 * <p>Invariant: only a schema decides about a record. No failure does, not even "not found",
 * because a replay could get another answer.
 */
public final class SchemaRegistry {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** A reader that awaits a schema starts the next try well within this time. */
  private static final Duration FAILURE_EXPIRY = Duration.ofSeconds(5);

  /** {@code firstNotFoundNanos} starts an unbroken series of "not found" that this one ends. */
  private record Failure(
      String message, long startNanos, long timeNanos, @Nullable Long firstNotFoundNanos) {
    boolean isExpired() {
      return System.nanoTime() - timeNanos >= FAILURE_EXPIRY.toNanos();
    }
  }

  private record Branch(int schemaId, String name) {}

  /** Loads the client properties anew for each try, so that credentials can be replaced. */
  @FunctionalInterface
  public interface PropertyLoader {
    Map<String, Object> loadProperties() throws IOException;
  }

  private final URI url;
  private final Duration absenceTime;
  private final PropertyLoader propertyLoader;
  private final Map<Integer, Optional<Schema>> schemasById = new ConcurrentHashMap<>();
  private final Map<Integer, CompletableFuture<Void>> lookupsById = new ConcurrentHashMap<>();
  private final Map<Integer, Failure> failuresById = new ConcurrentHashMap<>();
  private final Map<Branch, Long> firstCheckNanosByBranch = new ConcurrentHashMap<>();

  public SchemaRegistry(URI url, PropertyLoader propertyLoader) {
    this(url, propertyLoader, Duration.ofSeconds(15));
  }

  /** An id counts as absent once the registry has answered "not found" for {@code absenceTime}. */
  SchemaRegistry(URI url, PropertyLoader propertyLoader, Duration absenceTime) {
    this.absenceTime = absenceTime;
    this.url = url;
    this.propertyLoader = propertyLoader;
  }

  /** Returns why the last try to look up {@code id} has failed, if it is still being tried. */
  public Optional<String> findOutage(int id) {
    return Optional.ofNullable(failuresById.get(id))
        .filter(failure -> isAwaited(id, failure))
        .map(Failure::message);
  }

  private boolean isAwaited(int id, Failure failure) {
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
  Schema getAvroSchema(int id) throws InvalidRecordException {
    Optional<Schema> schema = schemasById.get(id);
    if (schema == null) throw new SchemaPendingException(id, startLookup(id));
    return schema.orElseThrow(
        () -> new InvalidRecordException("schema id %d is not an Avro schema".formatted(id)));
  }

  /** Returns whether the look-ups of the last absence time were all answered with "not found". */
  boolean isNotFound(int id) {
    Failure failure = failuresById.get(id);
    if (failure == null || failure.isExpired()) return false;
    Long firstNanos = failure.firstNotFoundNanos();
    return firstNanos != null && failure.timeNanos() - firstNanos >= absenceTime.toNanos();
  }

  /** Looks an absent id up again, so that its absence does not expire while another is awaited. */
  void refreshAbsence(int id) {
    if (isNotFound(id)) {
      var _ = startLookup(id);
    }
  }

  /** Returns the {@link System#nanoTime} of the first call with these arguments. */
  long recordBranchCheck(int schemaId, String branchName) {
    return firstCheckNanosByBranch.computeIfAbsent(
        new Branch(schemaId, branchName), _ -> System.nanoTime());
  }

  /**
   * Throws SchemaPendingException unless {@code id} is absent by a look-up that started at or after
   * {@code minStartNanos}.
   */
  void confirmAbsence(int id, long minStartNanos) {
    Failure failure = failuresById.get(id);
    if (failure == null || failure.startNanos() - minStartNanos < 0 || !isNotFound(id))
      throw new SchemaPendingException(id, startLookup(id));
  }

  private CompletableFuture<Void> startLookup(int id) {
    return lookupsById.compute(
        id,
        (_, lookup) ->
            lookup != null && !lookup.isDone()
                ? lookup
                : CompletableFuture.runAsync(
                    () -> fetchSchema(id),
                    Thread.ofPlatform().daemon().name("weir-schema-lookup")::start));
  }

  private void fetchSchema(int id) {
    if (schemasById.containsKey(id)) return;
    long startNanos = System.nanoTime();
    Failure previous = failuresById.get(id);
    Long earlierNanos =
        previous == null || previous.isExpired() ? null : previous.firstNotFoundNanos();
    try (RegistryClient client = new RegistryClient(url, propertyLoader.loadProperties())) {
      schemasById.put(id, client.fetchAvroSchema(id));
      failuresById.remove(id);
    } catch (IOException | RuntimeException exception) {
      long nowNanos = System.nanoTime();
      Long firstNanos =
          exception instanceof FileNotFoundException
              ? Objects.requireNonNullElse(earlierNanos, nowNanos)
              : null;
      boolean isMessageSafe =
          exception instanceof IOException || exception instanceof ConfigurationException;
      String message =
          "Cannot get schema id %d from the Schema Registry at %s: %s"
              .formatted(
                  id, url, isMessageSafe ? exception.getMessage() : exception.getClass().getName());
      failuresById.put(id, new Failure(message, startNanos, nowNanos, firstNanos));
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }
}
