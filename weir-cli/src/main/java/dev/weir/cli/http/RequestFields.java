package dev.weir.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.security.RouteRole;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * What a route of the API reads from its request. Anything else is refused, because a command would
 * run without a misspelled or misplaced condition.
 */
enum RequestFields implements RouteRole {
  BODY,
  GENERATION,
  CHECKPOINT,
  OWNER,
  /** The request is redirected to a worker, which checks it. */
  ANY_QUERY;

  private static final int MAX_EMPTY_BODY_BYTES = 16;

  static void checkRequest(Context context) throws IOException {
    if (!context.path().startsWith(ApiRoutes.PREFIX) || context.routeRoles().contains(ANY_QUERY))
      return;
    boolean isRead =
        context.method().equals(HandlerType.GET) || context.method().equals(HandlerType.HEAD);
    // Every change may carry a request id, so that a client repeats them all in one way.
    List<String> names =
        Stream.concat(
                Stream.of(GENERATION, CHECKPOINT, OWNER)
                    .filter(context.routeRoles()::contains)
                    .map(field -> field.name().toLowerCase(Locale.ROOT)),
                isRead ? Stream.empty() : Stream.of("request_id"))
            .toList();
    context
        .queryParamMap()
        .forEach(
            (name, values) -> {
              if (!names.contains(name) || values.size() != 1)
                throw new ConfigurationException(
                    "Unknown or repeated query parameter %s: this route takes %s"
                        .formatted(name, names));
            });
    if (!context.routeRoles().contains(BODY)
        && (isRead ? context.req().getContentLengthLong() > 0 : hasContent(context)))
      throw new ConfigurationException(
          "Invalid request body: this route takes none, and the query parameters " + names);
  }

  private static boolean hasContent(Context context) throws IOException {
    byte[] prefix = context.bodyInputStream().readNBytes(MAX_EMPTY_BODY_BYTES + 1);
    return prefix.length > MAX_EMPTY_BODY_BYTES
        || !new String(prefix, UTF_8).matches("\\s*(\\{\\s*}\\s*)?");
  }
}
