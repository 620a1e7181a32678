package dev.weir.cli.http;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_GATEWAY_TIMEOUT;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import dev.weir.cli.console.ExitCode;

/** Carries the kind of a failure from the server to the client. */
public final class HttpStatuses {
  static final int TOO_MANY_REQUESTS = 429;

  private HttpStatuses() {}

  static int getStatus(ExitCode exitCode) {
    return switch (exitCode) {
      case USAGE -> HTTP_BAD_REQUEST;
      case NOT_FOUND -> HTTP_NOT_FOUND;
      case REFUSED, JOB_ENDED -> HTTP_CONFLICT;
      case UNAVAILABLE -> HTTP_UNAVAILABLE;
      case FAILURE -> HTTP_INTERNAL_ERROR;
    };
  }

  public static ExitCode getExitCode(int status) {
    return switch (status) {
      case HTTP_BAD_REQUEST, HTTP_ENTITY_TOO_LARGE -> ExitCode.USAGE;
      case HTTP_NOT_FOUND -> ExitCode.NOT_FOUND;
      case HTTP_CONFLICT, HTTP_UNAUTHORIZED, HTTP_FORBIDDEN -> ExitCode.REFUSED;
      case HTTP_UNAVAILABLE, HTTP_GATEWAY_TIMEOUT, TOO_MANY_REQUESTS -> ExitCode.UNAVAILABLE;
      default -> ExitCode.FAILURE;
    };
  }
}
