package dev.weir.connectors.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Serves JSON documents on loopback, to a client that has the expected user and password. */
public final class MockRegistry implements AutoCloseable {
  private final Map<String, Object> documentsByPath = new ConcurrentHashMap<>();
  private final String expectedAuthorization;
  private final HttpServer server;

  public MockRegistry(String userInfo) throws IOException {
    this(userInfo, HttpServer.create());
  }

  /** {@code server} is not bound yet, and may use TLS. */
  MockRegistry(String userInfo, HttpServer server) throws IOException {
    this.server = server;
    expectedAuthorization = "Basic " + Base64.getEncoder().encodeToString(userInfo.getBytes(UTF_8));
    server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  public URI getUrl() {
    return URI.create(
        (server instanceof HttpsServer ? "https" : "http")
            + "://127.0.0.1:"
            + server.getAddress().getPort());
  }

  /** A {@code path} with a query takes precedence over one without. */
  public void addDocument(String path, Object document) {
    documentsByPath.put(path, document);
  }

  @Override
  public void close() {
    server.stop(0);
  }

  /** An error echoes the credentials, as the error page of a proxy may. */
  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String authorization = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
      URI uri = exchange.getRequestURI();
      Object document =
          documentsByPath.getOrDefault(
              uri.getPath() + "?" + uri.getQuery(), documentsByPath.get(uri.getPath()));
      int status =
          !authorization.equals(expectedAuthorization) ? 401 : document == null ? 404 : 200;
      byte[] body = new ObjectMapper().writeValueAsBytes(status == 200 ? document : authorization);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
