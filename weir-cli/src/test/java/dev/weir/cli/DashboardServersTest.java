package dev.weir.cli;

import static dev.weir.cli.testing.Weir.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.testing.Browser;
import dev.weir.cli.testing.CountingJobFiles;
import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.ThrottledJob;
import dev.weir.servers.KafkaCluster;
import dev.weir.servers.Ports;
import dev.weir.servers.ZooKeeperEnsemble;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;

/** The dashboard of a cluster that depends on external servers. */
class DashboardServersTest extends ProcessTest {
  @Test
  void warnsOverHttpsWhileZooKeeperIsPaused() throws Exception {
    try (ZooKeeperEnsemble zooKeeper =
        ZooKeeperEnsemble.start(Files.createDirectory(directory.resolve("zookeeper")), 1)) {
      weir.runCommand("credentials create --directory credentials");
      Files.writeString(
          directory.resolve("weir.conf"),
          """
          zookeeper = %s
          snapshots = %s
          credentials = credentials
          bind-host = 0.0.0.0
          advertised-host = 127.0.0.1
          port = 0
          """
              .formatted(
                  zooKeeper.getConnectString(),
                  Files.createDirectory(directory.resolve("snapshots"))));
      int httpPort = Ports.findFreePort();
      weir.startCommand("coordinator --settings weir.conf --http-port " + httpPort);
      weir.startCommand("worker --settings weir.conf --directory worker");
      String cluster =
          " --coordinator https://127.0.0.1:%d --leader-timeout 3m --credentials credentials"
              .formatted(httpPort);
      weir.runCommand("submit " + COUNTING_JOB + cluster);
      weir.runCommand(
          "submit "
              + COUNTING_JOB.replace("--output output", "--output other")
              + " --name second"
              + cluster);
      String link = weir.runCommand("dashboard" + cluster);
      assertThat(link).startsWith("https://");

      try (Browser browser =
          new Browser("--ignore-certificate-errors-spki-list=" + hashServerKey(link))) {
        browser.getDriver().get(link);
        browser.waitForParts("#phases .phase-5", "publish");
        browser.waitForText("#state", "running"::equals);

        zooKeeper.getServer(0).pause();
        browser.waitForText("#state", "degraded"::equals);
        browser.waitForParts("#message", "metadata store");
        browser.waitForParts("#notice", "does not confirm this leader");
        browser.waitForText("#phases .waiting", text -> text.matches(".*waiting for [\\d.]+ s"));
        browser.saveScreenshot("paused-zookeeper");
        waitUntil(
            () -> weir.readJson("status" + cluster).get("jobs"),
            jobs ->
                jobs.valueStream()
                    .allMatch(
                        job ->
                            job.get("message").asText().contains("/" + job.get("name").asText())));

        zooKeeper.getServer(0).resume();
        browser.waitForText("#state", "running"::equals);
        browser.waitForText("#notice", String::isEmpty);
      }
      weir.close();
    }
  }

  /**
   * The job needs 400 s for a backlog that is complete at its start, and publishes all the while.
   */
  @Test
  void includesKafkaBacklogInLagThroughFailover() throws Exception {
    try (KafkaCluster kafka =
            KafkaCluster.start(Files.createDirectory(directory.resolve("kafka")));
        Browser browser = new Browser()) {
      String input = "kafka://%s/readings".formatted(kafka.getBootstrapServers());
      weir.runCommand(
          "generate --output "
              + input
              + " --format json --meters 4000 --rounds 100 --partitions 2");
      weir.runCommand("cluster start --directory cluster --workers 1 --coordinators 2");
      CountingJobFiles.writeJar(directory, ThrottledJob.class, "throttled.jar", "Throttled");
      weir.runCommand(
          "submit throttled --jar throttled.jar --cluster cluster --parallelism 1 --checkpoint-interval 1s --output output --input "
              + input);
      browser.getDriver().get(weir.runCommand("dashboard --cluster cluster"));

      browser.waitForParts("#message", "the input has a backlog");
      browser.waitForText("#state", "degraded"::equals);
      browser.waitForText("#figures > div", text -> text.matches("Output lag\\d\\d+(\\.\\d)? s"));
      browser.saveScreenshot("backlog");
      JsonNode status = weir.readJson("status --cluster cluster");
      JsonNode before = status.at("/jobs/0");

      ProcessHandle.of(status.at("/coordinators/0/pid").asLong()).orElseThrow().destroyForcibly();
      JsonNode after =
          waitUntil(
              () -> weir.readJson("status --cluster cluster --leader-timeout 3m").at("/jobs/0"),
              job ->
                  job.get("epoch").asLong() > before.get("epoch").asLong()
                      && job.at("/checkpoints/2").isObject());
      assertThat(after.get("consumed_offset_count").asLong())
          .isGreaterThan(before.get("consumed_offset_count").asLong());
      assertThat(after.get("lag_millis").asLong()).isGreaterThan(before.get("lag_millis").asLong());
      assertThat(after.get("degraded").asBoolean()).isTrue();
      weir.close();
    }
  }

  /**
   * Returns the hash of the server's key, for Chromium to trust, after checking its certificate and
   * host name against {@code ca.pem} as a browser would.
   */
  private String hashServerKey(String url) throws Exception {
    KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
    trustStore.load(null, null);
    try (InputStream stream = Files.newInputStream(directory.resolve("credentials/ca.pem"))) {
      trustStore.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(stream));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trustStore);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    try (HttpClient http =
        HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).sslContext(context).build()) {
      SSLSession session =
          http.send(
                  HttpRequest.newBuilder(URI.create(url)).build(),
                  HttpResponse.BodyHandlers.discarding())
              .sslSession()
              .orElseThrow();
      byte[] key = session.getPeerCertificates()[0].getPublicKey().getEncoded();
      return Base64.getEncoder().encodeToString(MessageDigest.getInstance("SHA-256").digest(key));
    }
  }
}
