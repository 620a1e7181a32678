package dev.weir.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.weir.cli.job.JobJar;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.storage.ObjectStore;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class JarDownloadTest {
  private static final int DOWNLOAD_COUNT = 3;

  @Test
  @Timeout(120)
  void readsOneJarAtATime(@TempDir Path directory) throws Exception {
    ClusterCredentials credentials =
        ClusterCredentials.createCredentials(directory.resolve("credentials"));
    ObjectStore store = new DirectoryObjectStore(directory.resolve("objects"));
    byte[] content = new byte[1 << 20];
    new Random(1).nextBytes(content);
    JobJar jar = new JobJar(content);
    jar.storeJar(store);
    AtomicInteger callCount = new AtomicInteger();
    CompletableFuture<Void> storeResponse = new CompletableFuture<>();
    ObjectStore objects =
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  callCount.incrementAndGet();
                  storeResponse.join();
                  return method.invoke(store, arguments);
                });
    try (StubCoordinator leader = new StubCoordinator(credentials, objects);
        ApiClient client =
            new ApiClient(
                () -> List.of(leader.getUrl()),
                credentials.getDirectory(),
                Duration.ofMinutes(1))) {
      leader.setLeader(1, false);
      List<FutureTask<byte[]>> downloads = new ArrayList<>();
      for (int index = 0; index < DOWNLOAD_COUNT; index++) {
        downloads.add(new FutureTask<>(() -> client.fetchJar(jar.getObjectName())));
        Thread.startVirtualThread(downloads.getLast());
      }
      while (callCount.get() == 0 || countWaitingHandlers() < DOWNLOAD_COUNT) Thread.sleep(10);
      int concurrentCallCount = callCount.get();
      storeResponse.complete(null);

      for (FutureTask<byte[]> download : downloads) assertThat(download.get()).isEqualTo(content);
      assertThat(concurrentCallCount).isEqualTo(1);
    }
  }

  @Test
  @Timeout(30)
  void failsAfterSecondTruncatedDownload(@TempDir Path directory) throws Exception {
    ClusterCredentials credentials = ClusterCredentials.createCredentials(directory);
    AtomicInteger downloadCount = new AtomicInteger();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          byte[] body =
              ApiJson.formatJson(new ApiMessages.Leadership(true, false, 1, "", true))
                  .getBytes(StandardCharsets.UTF_8);
          boolean isTruncated =
              exchange.getRequestURI().getPath().endsWith(".jar")
                  && downloadCount.incrementAndGet() <= 2;
          exchange.sendResponseHeaders(200, body.length + (isTruncated ? 1 : 0));
          exchange.getResponseBody().write(body);
          exchange.getResponseBody().flush();
          exchange.close();
        });
    server.start();
    List<String> urls = List.of("http://127.0.0.1:" + server.getAddress().getPort());
    try (LeaderClient client = new LeaderClient(() -> urls, credentials, Duration.ofMinutes(1))) {
      assertThatThrownBy(() -> client.sendRequest("GET", "/jars/job.jar", new byte[0]))
          .hasMessageContaining("64 KiB/s");
      assertThat(downloadCount).hasValue(2);
    } finally {
      server.stop(0);
    }
  }

  private static long countWaitingHandlers() {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(entry -> entry.getKey().getState() != Thread.State.RUNNABLE)
        .flatMap(entry -> Arrays.stream(entry.getValue()))
        .filter(frame -> frame.getMethodName().equals("sendJar"))
        .count();
  }
}
