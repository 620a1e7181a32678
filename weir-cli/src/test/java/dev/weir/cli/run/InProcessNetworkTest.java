package dev.weir.cli.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.platform.ConnectionListener;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class InProcessNetworkTest {
  private final InProcessNetwork network = new InProcessNetwork();
  private final Recorder client = new Recorder();

  @Test
  void deliversFramesInOrderUntilListenerThrows() throws Exception {
    Recorder server = new Recorder();
    network.createTransport("server").acceptConnections(server);
    Connection connection = network.createTransport("client").openConnection("server", client);
    connection.sendFrame(List.of(UTF_8.encode("a"), ByteBuffer.wrap("xb".getBytes(UTF_8), 1, 1)));
    List.of("c", "invalid", "d").forEach(text -> connection.sendFrame(text.getBytes(UTF_8)));
    assertThat(server.closeCause.get()).contains("refused");
    assertThat(client.closeCause.get()).contains("refused");
    assertThat(server.frames).containsExactly("ab", "c");
  }

  @Test
  void reportsAbsentPeer() throws Exception {
    network.createTransport("client").openConnection("server", client);
    assertThat(client.closeCause.get()).isEqualTo("nothing listens on server");
  }

  private static final class Recorder implements ConnectionListener {
    final List<String> frames = new ArrayList<>();
    final CompletableFuture<String> closeCause = new CompletableFuture<>();

    @Override
    public void handleFrame(Connection connection, byte[] frame) {
      String text = new String(frame, UTF_8);
      if (text.equals("invalid")) throw new IllegalArgumentException(text);
      frames.add(text);
    }

    @Override
    public void handleClose(Connection connection, String cause) {
      closeCause.complete(cause);
    }
  }
}
