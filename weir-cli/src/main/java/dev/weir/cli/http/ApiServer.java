package dev.weir.cli.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.weir.cli.console.Failures;
import dev.weir.cli.http.ApiMessages.Failure;
import dev.weir.runtime.concurrent.OutageException;
import dev.weir.runtime.control.RequestException;
import io.javalin.Javalin;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.security.RouteRole;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The HTTP server of a coordinator: connector, authentication and error responses.
 *
 * <p>Invariant: a route needs the operator token unless it declares another {@link Access}, and no
 * body is read before the token is checked.
 */
public final class ApiServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApiServer.class);
  private static final String RECORD_ACCESS_ATTRIBUTE = "weir.record-access";
  private static final int MAX_THREAD_COUNT = 64;
  private static final int MIN_THREAD_COUNT = 4;

  /**
   * Further connections wait in the kernel, so peers without a token cannot exhaust the process.
   */
  private static final int MAX_CONNECTION_COUNT = 1024;

  /** Holds the longest key with every byte escaped, in a read and in its redirect. */
  private static final int MAX_HEADER_BYTES = 16 << 10;

  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  /** Who besides the operator may use a route. */
  enum Access implements RouteRole {
    /** Only for responses that hold no data of the cluster. */
    PUBLIC,
    VIEWER,
    READER
  }

  /**
   * Where the server listens.
   *
   * @param advertisedHost as in a URL, so an IPv6 address is in brackets
   * @param port 0 for a free port
   * @param sslContext null for plain HTTP, which is only for a loopback address
   */
  public record Binding(
      String bindHost, String advertisedHost, int port, @Nullable SSLContext sslContext) {}

  private final Javalin javalin;
  private final String url;

  public ApiServer(Binding binding, ApiTokens tokens, ApiRoutes routes) throws IOException {
    javalin =
        Javalin.create(
            config -> {
              configureServer(config, binding);
              config.routes.before(ApiServer::addSecurityHeaders);
              config.routes.beforeMatched(context -> checkToken(context, tokens));
              config.routes.beforeMatched(RequestFields::checkRequest);
              config.routes.exception(HttpResponseException.class, ApiServer::sendFailure);
              config.routes.exception(Exception.class, ApiServer::sendFailure);
              routes.addRoutes(config.routes);
            });
    try {
      javalin.start();
    } catch (RuntimeException exception) {
      throw new IOException(
          "Cannot serve HTTP on %s:%d: %s"
              .formatted(
                  binding.bindHost(),
                  binding.port(),
                  Failures.describeFailure(
                      Objects.requireNonNullElse(exception.getCause(), exception))),
          exception);
    }
    url =
        "%s://%s:%d"
            .formatted(
                binding.sslContext() == null ? "http" : "https",
                binding.advertisedHost(),
                javalin.port());
  }

  public String getUrl() {
    return url;
  }

  @Override
  public void close() {
    javalin.stop();
  }

  private static void configureServer(JavalinConfig config, Binding binding) {
    config.startup.showJavalinBanner = false;
    config.startup.showOldJavalinVersionWarning = false;
    config.startup.startupWatcherEnabled = false;
    config.http.prefer405over404 = true;
    config.jetty.threadPool = new QueuedThreadPool(MAX_THREAD_COUNT, MIN_THREAD_COUNT);
    config.jetty.addConnector((server, http) -> createConnector(server, http, binding));
  }

  private static ServerConnector createConnector(
      Server server, HttpConfiguration http, Binding binding) {
    http.setSendServerVersion(false);
    http.setRequestHeaderSize(MAX_HEADER_BYTES);
    http.setResponseHeaderSize(MAX_HEADER_BYTES);
    http.setMaxResponseHeaderSize(MAX_HEADER_BYTES);
    SslContextFactory.Server tls = null;
    if (binding.sslContext() != null) {
      tls = new SslContextFactory.Server();
      tls.setSslContext(binding.sslContext());
      // The certificate names the cluster, not a host.
      http.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    }
    HttpConnectionFactory protocol = new HttpConnectionFactory(http);
    ServerConnector connector =
        new ServerConnector(server, 1, 1, AbstractConnectionFactory.getFactories(tls, protocol));
    connector.setHost(binding.bindHost());
    connector.setPort(binding.port());
    connector.addBean(new NetworkConnectionLimit(MAX_CONNECTION_COUNT, connector));
    return connector;
  }

  private static void addSecurityHeaders(Context context) {
    context.header("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    context.header("X-Content-Type-Options", "nosniff");
    context.header("Referrer-Policy", "no-referrer");
    context.header("Cache-Control", "no-store");
  }

  private static void checkToken(Context context, ApiTokens tokens) {
    String authorization = Objects.requireNonNullElse(context.header("Authorization"), "");
    context.attribute(RECORD_ACCESS_ATTRIBUTE, tokens.maySeeRecords(authorization));
    if (context.routeRoles().contains(Access.PUBLIC) || tokens.isOperator(authorization)) return;
    boolean isViewer = tokens.isViewer(authorization);
    if (!isViewer && !tokens.isReader(authorization)) {
      context.header("WWW-Authenticate", "Bearer");
      throw new HttpResponseException(
          HttpStatus.UNAUTHORIZED.getCode(), ReadServer.UNKNOWN_TOKEN_MESSAGE);
    }
    if (!context.routeRoles().contains(isViewer ? Access.VIEWER : Access.READER)) {
      throw new HttpResponseException(
          HttpStatus.FORBIDDEN.getCode(),
          "This request needs the %s token, not the %s token"
              .formatted(describeRole(context), isViewer ? "viewer" : "read"));
    }
  }

  static boolean maySeeRecords(Context context) {
    return Boolean.TRUE.equals(context.attribute(RECORD_ACCESS_ATTRIBUTE));
  }

  private static String describeRole(Context context) {
    if (context.routeRoles().contains(Access.READER)) return "read";
    return context.routeRoles().contains(Access.VIEWER) ? "viewer" : "operator";
  }

  private static void sendFailure(Exception exception, Context context) {
    int status;
    String message = Failures.describeFailure(exception);
    switch (Failures.unwrapFailure(exception)) {
      case HttpResponseException response -> {
        status = response.getStatus();
        message = String.valueOf(response.getMessage());
      }
      case JsonProcessingException invalid -> {
        status = HttpStatus.BAD_REQUEST.getCode();
        message = "Invalid request body: " + invalid.getOriginalMessage();
      }
      // A client would repeat the request after a 503.
      case OutageException _ -> status = HttpStatus.GATEWAY_TIMEOUT.getCode();
      case RequestException request when request.getReason() == RequestException.Reason.OUTAGE ->
          status = HttpStatus.GATEWAY_TIMEOUT.getCode();
      default -> status = HttpStatuses.getStatus(Failures.getExitCode(exception));
    }
    if (status == HttpStatus.INTERNAL_SERVER_ERROR.getCode()) {
      LOGGER.warn("{} {} failed: {}", context.method(), context.path(), message);
    }
    String requestId =
        Failures.unwrapFailure(exception) instanceof RequestException failure
                && failure.coversEarlierAttempts()
            ? context.queryParam("request_id")
            : null;
    ApiRoutes.sendJson(
        context.status(status),
        requestId == null ? Map.of("error", message) : new Failure(message, requestId));
  }
}
