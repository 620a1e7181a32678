package dev.weir.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.chaos.OutputKind;
import dev.weir.cli.chaos.cluster.Node;
import dev.weir.cli.http.ApiTokens;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.network.NettyTransport;
import dev.weir.runtime.network.TransportSettings;
import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.platform.ConnectionListener;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.systemtests.fault.FaultTestCluster.MeterJob;
import dev.weir.tools.io.OutputReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A bad record, frame or request affects nothing but its own job or connection. */
class BadInputTest extends FaultTest {
  private static final int READ_TIMEOUT_MILLIS = 120_000;

  @Test
  void poisonRecordHaltsOnlyItsJob() throws Exception {
    MeterJob healthyJob = fixture.startMeterJob("beside_poison", OutputKind.DIRECTORY);
    Path input = Files.createDirectories(cluster.getDirectory().resolve("payments"));
    Files.writeString(input.resolve("0.csv"), "account,cents\n1,5\n2,5\n");
    Files.writeString(input.resolve("1.csv"), "account,cents\n3,5\n4,5\n5,-1\n6,5\n");
    String output = OutputKind.DIRECTORY.getLocation(cluster, "poison");
    fixture.runClientCommand(
        "submit",
        "poison",
        "--jar=" + fixture.writeJobJar(PoisonJob.class),
        "--input=" + input,
        "--output=" + output);
    healthyJob.generateLoad();

    JobStatus poisoned = fixture.waitForJob("poison", job -> !job.state().isActive());
    assertThat(poisoned.state()).isEqualTo(JobState.HALTED);
    assertThat(poisoned.message())
        .contains("count-payments", "partition=1", "offset=2", "cents is negative");
    assertThat(OutputReader.openOutput(output, null).readCommits())
        .allMatch(commit -> commit.getOffset(1) <= 2);
    assertThat(healthyJob.waitUntilCaughtUp().recoveries())
        .noneMatch(recovery -> recovery.cause().contains("cents is negative"));
    healthyJob.stopAndVerify();
  }

  @Test
  void malformedFramesCloseOnlyTheirConnection() throws Exception {
    MeterJob job = fixture.startMeterJob("beside_frames", OutputKind.DIRECTORY);
    List<Long> pids = listPids();
    Random random = new Random(1);
    TransportSettings settings =
        new TransportSettings("127.0.0.1", 0, null, TransportSettings.Encryption.ALWAYS);
    try (NettyTransport member = NettyTransport.startTransport(settings, cluster.getCredentials());
        NettyTransport otherClusterMember =
            NettyTransport.startTransport(
                settings,
                ClusterCredentials.createCredentials(
                    cluster.getDirectory().resolve("other-credentials")))) {
      for (Node node : cluster.listNodes()) {
        for (int length : List.of(1, 7, 64, 4096, 1 << 20)) {
          byte[] bytes = new byte[length];
          random.nextBytes(bytes);
          sendFrameAndWaitForClose(member, node, bytes);
          sendBytesAndWaitForClose(node, bytes);
        }
        sendFrameAndWaitForClose(member, node, new byte[0]);
        sendFrameAndWaitForClose(otherClusterMember, node, new byte[64]);
        // The prefixes of frames of 2 GiB and 4 GiB.
        sendBytesAndWaitForClose(node, ByteBuffer.allocate(256).putInt(Integer.MAX_VALUE).array());
        sendBytesAndWaitForClose(node, ByteBuffer.allocate(256).putInt(-1).array());
      }
    }
    job.generateLoad();
    job.stopAndVerify();
    assertThat(listPids()).isEqualTo(pids);
  }

  @Test
  void unauthorizedRequestsChangeNothing() throws Exception {
    MeterJob job = fixture.startMeterJob("beside_requests", OutputKind.DIRECTORY);
    ApiTokens tokens = new ApiTokens(cluster.getCredentials());
    try (HttpClient http = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      for (String url : cluster.getCoordinatorUrls()) {
        for (String path :
            List.of(
                "/jobs",
                "/jobs/" + job.name + "/cancel",
                "/jobs/" + job.name + "/stop",
                "/workers/worker-1/drain")) {
          URI uri = URI.create(url + "/api/v1" + path);
          assertThat(postRequest(http, uri, "", "{}")).as(path).isEqualTo(401);
          assertThat(postRequest(http, uri, "wrong", "{}")).as(path).isEqualTo(401);
          assertThat(postRequest(http, uri, tokens.getViewerToken(), "{}")).as(path).isEqualTo(403);
        }
        URI jobsUri = URI.create(url + "/api/v1/jobs");
        for (String body : List.of("", "{", "null", "[".repeat(100_000))) {
          assertThat(postRequest(http, jobsUri, tokens.getOperatorToken(), body)).isEqualTo(400);
        }
      }
    }
    job.generateLoad();
    job.stopAndVerify();
    assertThat(fixture.getClient().getStatus().workers())
        .noneMatch(ClusterStatus.WorkerStatus::isDraining);
  }

  private List<Long> listPids() {
    return cluster.listNodes().stream().map(node -> node.process().getPid()).toList();
  }

  private static void sendFrameAndWaitForClose(NettyTransport transport, Node node, byte[] frame)
      throws Exception {
    CompletableFuture<String> closeCause = new CompletableFuture<>();
    ConnectionListener listener =
        new ConnectionListener() {
          @Override
          public void handleFrame(Connection connection, byte[] reply) {}

          @Override
          public void handleClose(Connection connection, String cause) {
            closeCause.complete(cause);
          }
        };
    transport.openConnection("127.0.0.1:" + node.port(), listener).sendFrame(frame);
    assertThat(closeCause)
        .as("%s, %d bytes", node.name(), frame.length)
        .succeedsWithin(Duration.ofMillis(READ_TIMEOUT_MILLIS));
  }

  private static void sendBytesAndWaitForClose(Node node, byte[] bytes) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), node.port())) {
      socket.setSoTimeout(READ_TIMEOUT_MILLIS);
      try {
        socket.getOutputStream().write(bytes);
        // A node waits for the rest of a short prefix until its authentication timeout.
        if (bytes.length < 256) socket.shutdownOutput();
        assertThat(socket.getInputStream().readAllBytes())
            .as("at most a TLS alert")
            .hasSizeLessThan(64);
      } catch (SocketException _) {
        // The node has reset the connection.
      }
    }
  }

  private static int postRequest(HttpClient http, URI uri, String token, String body)
      throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.ofString(body));
    if (!token.isEmpty()) request.header("Authorization", "Bearer " + token);
    return http.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
  }
}
