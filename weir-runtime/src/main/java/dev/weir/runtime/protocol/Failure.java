package dev.weir.runtime.protocol;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectNotFoundException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.FileSystemException;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Why an action failed.
 *
 * @param haltCount the job halts when the same message occurs this often before a saved checkpoint
 *     has passed the failure; 0 means never
 * @param position the record that was being processed, or null
 * @param keyHash of the key whose timer or callback was running, or null
 * @param damagedObject the object whose damage or loss makes the failure fatal, or null
 * @param mayBeLocal whether the failure is fatal because of a path that this worker cannot use,
 *     which may be mounted on the others
 */
public record Failure(
    String message,
    int haltCount,
    @Nullable Position position,
    @Nullable Long keyHash,
    @Nullable String damagedObject,
    boolean mayBeLocal) {
  /** An input record. The partition may be one of any source. */
  public record Position(int partition, long offset) {}

  private static final int MAX_MESSAGE_LENGTH = 2000;
  private static final int CODE_HALT_COUNT = 3;
  private static final int RECORD_IO_HALT_COUNT = 12;

  public Failure {
    message =
        message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)).replaceAll("\\R", " ");
  }

  public Failure(String message, int haltCount) {
    this(message, haltCount, null, null, null, false);
  }

  public Failure withPosition(int partition, long offset) {
    return new Failure(
        message, haltCount, new Position(partition, offset), keyHash, damagedObject, mayBeLocal);
  }

  public Failure withKeyHash(@Nullable Long newKeyHash) {
    return new Failure(message, haltCount, position, newKeyHash, damagedObject, mayBeLocal);
  }

  /**
   * Classifies a failure outside the processing of a record. {@code action} completes the sentence
   * "Cannot ...".
   */
  public static Failure classifyFailure(String action, Throwable original) {
    Throwable thrown = ensurePrintable(original);
    return findFatalFailure(thrown)
        .orElseGet(
            () -> {
              Throwable cause =
                  thrown instanceof UncheckedIOException unchecked
                      ? Objects.requireNonNull(unchecked.getCause())
                      : thrown;
              return cause instanceof IOException
                  ? new Failure("Cannot %s: %s".formatted(action, cause.getMessage()), 0)
                  : new Failure("Cannot %s: %s".formatted(action, cause), CODE_HALT_COUNT);
            });
  }

  /**
   * Classifies a failure of an operator at {@code location}. An I/O failure is tolerated for
   * longer, since a store may be down. A missing object recurs whichever record needs it.
   */
  public static Failure classifyOperatorFailure(String location, Throwable original) {
    Throwable thrown = ensurePrintable(original);
    return findFatalFailure(thrown)
        .or(() -> findMissingObject(thrown))
        .orElseGet(
            () ->
                new Failure(
                    "%s: %s".formatted(location, thrown),
                    thrown instanceof UncheckedIOException || thrown instanceof IOException
                        ? RECORD_IO_HALT_COUNT
                        : CODE_HALT_COUNT));
  }

  /** Returns {@code thrown}, or a substitute if a job's override of one of its methods throws. */
  public static Throwable ensurePrintable(Throwable thrown) {
    try {
      thrown.printStackTrace(new PrintWriter(Writer.nullWriter()));
      var _ = streamCauses(thrown).map(Throwable::getMessage).toList();
      return thrown;
    } catch (Throwable printFailure) {
      return new IllegalStateException(
          "%s was thrown, and printing it throws %s"
              .formatted(thrown.getClass().getName(), printFailure.getClass().getName()));
    }
  }

  /**
   * Returns this failure, but not fatal if the attempt of {@code epoch} has written the damaged
   * object. A recovery computes that object again, unless the saved checkpoint needs it.
   */
  public Failure tolerateDamageOfEpoch(long epoch) {
    return damagedObject != null && ObjectNames.parseEpoch(damagedObject).orElse(-1) == epoch
        ? new Failure(message, CODE_HALT_COUNT, position, keyHash, null, false)
        : this;
  }

  public boolean isFatal() {
    return haltCount == 1;
  }

  /** Returns whether the message names an error that the JVM repeats at each use of a class. */
  public boolean isClassUnusable() {
    return Stream.of(ExceptionInInitializerError.class, NoClassDefFoundError.class)
        .anyMatch(type -> message.contains(type.getName()));
  }

  /** Returns a failure that halts the job if it recurs, if a missing object is the cause. */
  public static Optional<Failure> findMissingObject(Throwable thrown) {
    return streamCauses(thrown)
        .filter(ObjectNotFoundException.class::isInstance)
        .findFirst()
        .map(
            cause ->
                new Failure(
                    "Cannot read state: %s. Restore the object from a backup, and resume the job if it has halted."
                        .formatted(cause.getMessage()),
                    RECORD_IO_HALT_COUNT));
  }

  private static Stream<Throwable> streamCauses(Throwable thrown) {
    return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause).limit(10);
  }

  private static Optional<Failure> findFatalFailure(Throwable thrown) {
    return streamCauses(thrown)
        .filter(
            cause ->
                cause instanceof JobHaltedException
                    || cause instanceof ConfigurationException
                    || cause instanceof CorruptObjectException)
        .findFirst()
        .map(
            cause ->
                new Failure(
                    String.valueOf(cause.getMessage()),
                    1,
                    null,
                    null,
                    findDamagedObject(cause),
                    streamCauses(cause).anyMatch(FileSystemException.class::isInstance)));
  }

  /** A halt after repeated reads has the last read's failure as its cause. */
  private static @Nullable String findDamagedObject(Throwable fatal) {
    return switch (fatal instanceof JobHaltedException ? fatal.getCause() : fatal) {
      case CorruptObjectException damage -> ObjectNames.extractDataName(damage.getName());
      case ObjectNotFoundException loss -> ObjectNames.extractDataName(loss.getName());
      case null, default -> null;
    };
  }
}
