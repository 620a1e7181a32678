package dev.weir.cli.console;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.runtime.concurrent.OutageException;
import dev.weir.runtime.control.RequestException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.ParameterException;

/** Turns an exception into one line and an exit code. */
public final class Failures {
  private Failures() {}

  /** Removes the wrappers that futures and streams add. */
  public static Throwable unwrapFailure(Throwable failure) {
    boolean isWrapper =
        failure instanceof CompletionException
            || failure instanceof ExecutionException
            || failure instanceof UncheckedIOException;
    Throwable cause = failure.getCause();
    return isWrapper && cause != null ? unwrapFailure(cause) : failure;
  }

  public static String describeFailure(Throwable wrappedFailure) {
    Throwable failure = unwrapFailure(wrappedFailure);
    String message = failure.getMessage() == null ? failure.toString() : failure.getMessage();
    return Formats.formatLine(
        switch (failure) {
          case NoSuchFileException _ -> "No such file or directory: " + message;
          case AccessDeniedException _ -> "Permission denied: " + message;
          case FileAlreadyExistsException _ -> "A file already exists at " + message;
          case IOException _ -> message;
          default ->
              getExitCode(failure) == ExitCode.FAILURE && !(failure instanceof CommandException)
                  ? failure.toString()
                  : message;
        });
  }

  public static ExitCode getExitCode(Throwable failure) {
    return switch (unwrapFailure(failure)) {
      case CommandException exception -> exception.getExitCode();
      case ConfigurationException _, ParameterException _ -> ExitCode.USAGE;
      case JobHaltedException _ -> ExitCode.JOB_ENDED;
      case OutageException _ -> ExitCode.UNAVAILABLE;
      case RequestException exception ->
          switch (exception.getReason()) {
            case NOT_LEADER, OUTAGE -> ExitCode.UNAVAILABLE;
            case NOT_FOUND -> ExitCode.NOT_FOUND;
            case REFUSED, UNLOADED -> ExitCode.REFUSED;
          };
      default -> ExitCode.FAILURE;
    };
  }
}
