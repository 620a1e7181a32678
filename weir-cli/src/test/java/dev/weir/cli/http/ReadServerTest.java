package dev.weir.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.weir.client.ReadException;
import dev.weir.client.StateClient;
import dev.weir.client.StateQuery;
import dev.weir.client.internal.ReadRoutes;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.platform.ThreadScheduler;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.read.ReadService;
import dev.weir.runtime.read.ReadSettings;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.runtime.security.TlsIdentity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker's server and the client, with a leader that knows no job. */
final class ReadServerTest {
  private static final InetSocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  @TempDir Path directory;

  private final ThreadScheduler scheduler = new ThreadScheduler(1);
  private final EventLoop loop = new EventLoop(scheduler, scheduler.getControlExecutor());
  private ClusterCredentials credentials;
  private ApiTokens tokens;
  private ReadService service;
  private ReadServer server;

  @BeforeEach
  void createCredentials() throws IOException {
    credentials = ClusterCredentials.createCredentials(directory.resolve("own"));
    tokens = new ApiTokens(credentials);
  }

  @AfterEach
  void stopServer() {
    server.close();
    scheduler.close();
  }

  private void startServer(TlsIdentity identity, int maxRate) throws IOException {
    server = new ReadServer(ADDRESS, "127.0.0.1", identity, tokens, 1);
    service =
        new ReadService(
            new ReadService.Context(scheduler, loop, null, null, null, this::refuseSubscription),
            new ReadSettings(server.getUrl(), maxRate));
    server.attachService(service);
  }

  private void refuseSubscription(Report report) {
    Report.SubscribeReads renewal = (Report.SubscribeReads) report;
    loop.execute(
        () ->
            service.handleCommand(
                new Command.RefuseReads(
                    renewal.jobName(), renewal.subscriptionId(), true, "There is no job")));
  }

  @Test
  void servesTlsToClientThatTrustsOnlyItsCluster() throws Exception {
    startServer(credentials.getTlsIdentity(), 1);
    ClusterCredentials.createCredentials(directory.resolve("other"));
    byte[] routes =
        ApiJson.formatJson(new ReadRoutes(List.of(server.getUrl()), List.of(0))).getBytes(UTF_8);
    HttpServer leader = HttpServer.create(ADDRESS, 0);
    leader.createContext(
        "/api/v1/jobs/job/read-routes",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, routes.length);
            exchange.getResponseBody().write(routes);
          }
        });
    leader.start();
    List<URI> urls = List.of(URI.create("http://127.0.0.1:" + leader.getAddress().getPort()));
    try (StateClient client = createClient(urls, "own", Duration.ofMinutes(1));
        StateClient otherClient = createClient(urls, "other", Duration.ofMillis(300))) {
      assertThat(readStatus(client)).isEqualTo(404);
      // One read per second is admitted, so an unbroken sequence of reads meets the limit.
      int status = 404;
      for (int count = 0; count < 100 && status == 404; count++) status = readStatus(client);
      assertThat(status).isEqualTo(429);
      assertThat(readStatus(otherClient)).isEqualTo(503);
    } finally {
      leader.stop(0);
    }
    assertThatThrownBy(
            () -> createClient(List.of(URI.create("http://host.invalid")), "own", Duration.ZERO))
        .hasMessageContaining("https://");
  }

  private StateClient createClient(List<URI> urls, String credentialsName, Duration timeout)
      throws IOException {
    Path caFile = directory.resolve(credentialsName).resolve(ClusterCredentials.CA_FILE);
    return new StateClient(urls, "job", tokens.getReadToken(), caFile, timeout);
  }

  private static int readStatus(StateClient client) throws Exception {
    try {
      client.readState(StateQuery.forKey("read", "a b&c=%/\u00e9"));
      return 200;
    } catch (ReadException refusal) {
      return refusal.getStatus();
    }
  }

  @Test
  void answersPipelinedRequestsInOrderUntilOneLacksToken() throws Exception {
    startServer(null, 1000);
    String header = " HTTP/1.1\r\nAuthorization: Bearer " + tokens.getReadToken() + "\r\n\r\n";
    String read = "/api/v1/jobs/job/reads/read?key=1";
    String requests =
        String.join(
            "",
            "GET " + read + header,
            "GET " + read + "%zz" + header,
            "DELETE " + read + header,
            "GET " + read + " HTTP/1.1\r\n\r\n",
            "GET " + read + header);
    try (Socket socket = new Socket(ADDRESS.getAddress(), URI.create(server.getUrl()).getPort())) {
      socket.getOutputStream().write(requests.getBytes(UTF_8));
      String responses = new String(socket.getInputStream().readAllBytes(), UTF_8);
      assertThat(Pattern.compile("HTTP/1.1 (\\d+)").matcher(responses).results())
          .extracting(match -> match.group(1))
          .containsExactly("404", "400", "405", "401");
    }
  }
}
