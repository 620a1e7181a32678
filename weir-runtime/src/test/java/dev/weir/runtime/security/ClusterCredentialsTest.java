package dev.weir.runtime.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCredentialsTest {
  @TempDir Path directory;

  @Test
  void writesPrivateFilesAndDerivesDistinctSecrets() throws IOException {
    ClusterCredentials created = ClusterCredentials.createCredentials(directory);
    ClusterCredentials loaded = ClusterCredentials.loadCredentials(directory);
    assertThat(loaded.getApiToken()).isEqualTo(created.getApiToken());
    assertThat(
            List.of(
                loaded.getApiToken(),
                loaded.getZooKeeperPassword(),
                HexFormat.of().formatHex(loaded.getTransportKey())))
        .doesNotHaveDuplicates();
    for (String name : List.of("secret", "ca.pem", "node.pem")) {
      assertThat(Files.getPosixFilePermissions(directory.resolve(name)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void neverOverwritesCredentials() throws IOException {
    String token = ClusterCredentials.createCredentials(directory).getApiToken();
    assertThatThrownBy(() -> ClusterCredentials.createCredentials(directory))
        .hasMessageContaining("missing or empty directory");
    assertThat(ClusterCredentials.loadCredentials(directory).getApiToken()).isEqualTo(token);
  }

  @Test
  void concurrentCreatorsAgree() throws Exception {
    Callable<String> creator =
        () -> ClusterCredentials.loadOrCreate(directory.resolve("credentials")).getApiToken();
    Set<String> tokens = new HashSet<>();
    try (var executor = Executors.newFixedThreadPool(4)) {
      for (var result : executor.invokeAll(Collections.nCopies(4, creator))) {
        tokens.add(result.get());
      }
    }
    assertThat(tokens).hasSize(1);
    assertThat(directory.toFile().list()).containsExactly("credentials");
  }

  @Test
  void refusesMissingDamagedAndPublicSecret() throws IOException {
    assertThatThrownBy(() -> ClusterCredentials.loadCredentials(directory))
        .hasMessageContaining("no cluster credentials");
    ClusterCredentials.createCredentials(directory);
    Path secret = Files.writeString(directory.resolve("secret"), "weir-secret-1:abcdef");
    assertThatThrownBy(() -> ClusterCredentials.loadCredentials(directory))
        .hasMessageContaining("format version 1")
        .hasMessageNotContaining("abcdef");
    Files.setPosixFilePermissions(secret, PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(() -> ClusterCredentials.loadCredentials(directory))
        .hasMessageContaining("chmod");
  }

  @Test
  void httpsClientTrustsOnlyItsOwnCluster() throws Exception {
    ClusterCredentials credentials = ClusterCredentials.createCredentials(directory.resolve("own"));
    ClusterCredentials other = ClusterCredentials.createCredentials(directory.resolve("other"));
    HttpsServer server =
        HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(
        new HttpsConfigurator(credentials.getTlsIdentity().createSslContext()));
    server.start();
    try {
      assertThat(fetchStatusCode(server, credentials)).isEqualTo(404);
      assertThatThrownBy(() -> fetchStatusCode(server, other))
          .isInstanceOf(SSLHandshakeException.class);
    } finally {
      server.stop(0);
    }
  }

  private static int fetchStatusCode(HttpsServer server, ClusterCredentials credentials)
      throws Exception {
    URI uri = URI.create("https://127.0.0.1:" + server.getAddress().getPort() + "/");
    try (HttpClient client =
        HttpClient.newBuilder()
            .sslContext(credentials.getTlsIdentity().createSslContext())
            .build()) {
      return client
          .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }
}
