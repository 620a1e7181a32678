package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StateClientTest {
  private static final int COORDINATOR_COUNT = 100;

  @Test
  void refusesKeyThatItsUrlWouldChange() {
    assertThatThrownBy(() -> StateQuery.forKey("total", "ann\ud83d"))
        .hasMessageContaining("unpaired surrogate");
  }

  @Test
  void returnsRedirectedAnswerWithoutWaitingForSilentCoordinators() throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    String url = "http://localhost:" + server.getAddress().getPort();
    AtomicInteger silentRequestCount = new AtomicInteger();
    AtomicInteger readCount = new AtomicInteger();
    server.createContext(
        "/api/v1/jobs/job/read-routes",
        exchange -> {
          if (readCount.get() > 0) silentRequestCount.incrementAndGet();
          else sendJson(exchange, "{'worker_urls':['%s'],'task_owners':[0]}".formatted(url));
        });
    server.createContext(
        "/api/v1/jobs/job/reads",
        exchange -> {
          readCount.incrementAndGet();
          exchange.getResponseHeaders().add("Location", url + "/owner");
          exchange.sendResponseHeaders(307, -1);
          exchange.close();
        });
    server.createContext(
        "/owner", exchange -> sendJson(exchange, "{'job_id':'a','checkpoint':1,'value':7}"));
    server.start();
    try (StateClient client =
        new StateClient(
            Collections.nCopies(COORDINATOR_COUNT, URI.create(url)),
            "job",
            "token",
            null,
            Duration.ofMinutes(1))) {
      while (silentRequestCount.get() == 0)
        assertThat(client.readState(StateQuery.forKey("total", 1)).value().asInt()).isEqualTo(7);

      assertThat(silentRequestCount.get()).isLessThan(COORDINATOR_COUNT);
    } finally {
      server.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 404})
  void leavesAddressThatAnotherProcessHasTaken(int status) throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    String url = "http://localhost:" + server.getAddress().getPort();
    AtomicInteger fetchCount = new AtomicInteger();
    server.createContext(
        "/api/v1/jobs/job/read-routes",
        exchange ->
            sendJson(
                exchange,
                "{'worker_urls':['%s/%s'],'task_owners':[0]}"
                    .formatted(url, fetchCount.getAndIncrement() == 0 ? "old" : "new")));
    server.createContext(
        "/old",
        exchange -> {
          exchange.sendResponseHeaders(status, -1);
          exchange.close();
        });
    server.createContext(
        "/new", exchange -> sendJson(exchange, "{'job_id':'a','checkpoint':1,'value':7}"));
    server.start();
    try (StateClient client =
        new StateClient(List.of(URI.create(url)), "job", "token", null, Duration.ofMinutes(1))) {
      // The client fetches no routes for 100 ms after a fetch.
      for (int count = 0; count < 100 && fetchCount.get() < 2; count++) {
        try {
          var _ = client.readState(StateQuery.forKey("total", 1));
        } catch (ReadException _) {
          Thread.sleep(50);
        }
      }

      assertThat(client.readState(StateQuery.forKey("total", 1)).value().asInt()).isEqualTo(7);
    } finally {
      server.stop(0);
    }
  }

  private static void sendJson(HttpExchange exchange, String json) throws IOException {
    byte[] body = json.replace('\'', '"').getBytes(UTF_8);
    exchange.sendResponseHeaders(200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
