package dev.weir.runtime.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.weir.servers.Polling;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Mock servers behave like MinIO with a frozen server: every write to its set hangs. */
@Timeout(110)
class S3RouterTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int SERVER_COUNT = 6;
  private static final int FROZEN_SERVER = 3;
  private static final String LAYOUT_TEXT = MinioLayoutTest.DEPLOYMENT_ID + ":1+1";
  private static final MinioLayout LAYOUT = new MinioLayout(LAYOUT_TEXT, SERVER_COUNT);

  private record ReceivedRequest(int server, String method, String key) {}

  private final List<HttpServer> servers = new ArrayList<>();
  private final List<ReceivedRequest> requests = new CopyOnWriteArrayList<>();
  private volatile boolean isFrozen;
  private ObjectStore store;

  @BeforeEach
  void openStore() throws IOException {
    List<String> urls = new ArrayList<>();
    for (int index = 0; index < SERVER_COUNT; index++) {
      HttpServer server =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      int serverIndex = index;
      server.createContext("/", exchange -> handleRequest(serverIndex, exchange));
      server.start();
      servers.add(server);
      urls.add("http://127.0.0.1:" + server.getAddress().getPort());
    }
    store =
        ObjectStores.openStore(
            "s3://weir",
            Map.of(
                "WEIR_S3_ENDPOINTS",
                String.join(",", urls),
                "WEIR_S3_MINIO_LAYOUT",
                LAYOUT_TEXT,
                "AWS_ACCESS_KEY_ID",
                "test",
                "AWS_SECRET_ACCESS_KEY",
                "test"));
  }

  @AfterEach
  void closeStore() {
    store.close();
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void readsFromTheServerWithTheDataShard() throws IOException {
    for (int index = 0; index < 30; index++) {
      String key = "table-" + index;
      store.getObject(key);
      assertThat(requests)
          .contains(new ReceivedRequest(LAYOUT.findServers("weir", key).getFirst(), "GET", key));
    }
  }

  @Test
  void readsFromTheOtherServerOfTheSetWhileOneIsFrozen() throws IOException {
    isFrozen = true;
    String key = findKey(0);
    assertThat(store.getRange(key, 0, 1)).hasSize(1);
    assertThat(requests)
        .contains(new ReceivedRequest(LAYOUT.findServers("weir", key).getLast(), "GET", key));
  }

  /** The server that receives the first upload responds to probes; only its peer is frozen. */
  @Test
  void avoidsTheSetOfFrozenServerAfterOneUpload() throws Exception {
    isFrozen = true;
    String firstKey = findKey(1);
    assertThat(isInFrozenSet(store.uploadObject(new UploadNames(firstKey), new byte[1]))).isFalse();
    // The second probe follows the timeout of the first, so the failure has been recorded.
    Polling.waitUntil(
        () -> requests.stream().filter(request -> request.server() == FROZEN_SERVER).count(),
        probeCount -> probeCount >= 2,
        TIMEOUT);
    requests.clear();
    for (int index = 0; index < 30; index++) {
      store.uploadObject(new UploadNames("bundle-" + index), new byte[1]);
    }
    assertThat(requests)
        .filteredOn(request -> request.method().equals("PUT"))
        .hasSizeGreaterThanOrEqualTo(30)
        .noneMatch(request -> isInFrozenSet(request.key()));
    assertThat(store.findOutage()).isEmpty();
  }

  /** Returns a key whose shard {@code shardIndex} is on the frozen server. */
  private static String findKey(int shardIndex) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "object-" + index)
        .filter(key -> LAYOUT.findServers("weir", key).get(shardIndex) == FROZEN_SERVER)
        .findFirst()
        .orElseThrow();
  }

  private static boolean isInFrozenSet(String key) {
    return LAYOUT.findServers("weir", key).contains(FROZEN_SERVER);
  }

  private void handleRequest(int server, HttpExchange exchange) throws IOException {
    String method = exchange.getRequestMethod();
    String key = exchange.getRequestURI().getPath().replaceFirst("/weir/?", "");
    exchange.getRequestBody().readAllBytes();
    if (!key.isEmpty()) requests.add(new ReceivedRequest(server, method, key));
    if (isFrozen && (server == FROZEN_SERVER || (method.equals("PUT") && isInFrozenSet(key))))
      return;
    if (method.equals("GET")) {
      String body = key.isEmpty() ? "<ListBucketResult><Name>weir</Name></ListBucketResult>" : "x";
      exchange.sendResponseHeaders(200, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    } else {
      exchange.sendResponseHeaders(method.equals("PUT") ? 200 : 404, -1);
    }
    exchange.close();
  }
}
