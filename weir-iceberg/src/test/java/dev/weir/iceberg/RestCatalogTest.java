package dev.weir.iceberg;

import static dev.weir.iceberg.TestOutput.STREAMS;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.weir.api.sink.SinkSession;
import dev.weir.servers.RestCatalogServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** SeaweedFS as the REST catalog and as the store of its tables. */
class RestCatalogTest extends CommitContract {
  private static RestCatalogServer server;
  private static IndependentReader reader;
  private static Path configFile;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws IOException {
    server = RestCatalogServer.start(directory);
    Map<String, String> properties = new HashMap<>();
    properties.put("s3.endpoint", server.getS3Endpoint().toString());
    properties.put("s3.region", "us-east-1");
    properties.put("s3.access-key-id", RestCatalogServer.ACCESS_KEY);
    properties.put("s3.secret-access-key", server.getSecretKey());
    configFile = writeConfigFile(directory, properties);
    properties.put("uri", server.getCatalogUri().toString());
    reader = new IndependentReader(properties);
  }

  @AfterAll
  static void stopServers() {
    reader.close();
    server.close();
  }

  @Override
  TestOutput createOutput() throws IOException {
    return new TestOutput("catalog=" + server.getCatalogUri() + "&config=" + configFile, reader);
  }

  /** Each commit succeeds, but its client sees the conflict of the repeated request. */
  @Test
  void publishesOnceIfEachCommitIsSentTwice() throws IOException {
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      proxy.createContext("/", exchange -> forwardRequest(client, exchange));
      proxy.start();
      output.close();
      output =
          new TestOutput(
              "catalog=http://127.0.0.1:" + proxy.getAddress().getPort() + "&config=" + configFile,
              reader);
      output.prepareStreams(STREAMS);
      try (SinkSession session = output.openSession(1)) {
        output.publishCheckpoint(session, 1);
        output.publishCheckpoint(session, 2);
      }
      assertPublished(2);
    } finally {
      proxy.stop(0);
    }
  }

  private static void forwardRequest(HttpClient client, HttpExchange exchange) throws IOException {
    String method = exchange.getRequestMethod();
    HttpRequest request =
        HttpRequest.newBuilder(server.getCatalogUri().resolve(exchange.getRequestURI()))
            .method(
                method,
                HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()))
            .build();
    try (exchange) {
      if (method.equals("POST") && request.uri().getPath().contains("/tables/"))
        client.send(request, HttpResponse.BodyHandlers.discarding());
      HttpResponse<byte[]> response = client.send(request, HttpResponse.BodyHandlers.ofByteArray());
      exchange.sendResponseHeaders(
          response.statusCode(), response.body().length == 0 ? -1 : response.body().length);
      exchange.getResponseBody().write(response.body());
    } catch (InterruptedException exception) {
      throw new IOException(exception);
    }
  }
}
