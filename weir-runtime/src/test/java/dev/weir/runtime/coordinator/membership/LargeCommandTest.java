package dev.weir.runtime.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.platform.Transport;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.MessageCodec;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.WorkerAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LargeCommandTest implements Connection {
  private static final AttemptId ATTEMPT = new AttemptId("job", 1);

  private final List<byte[]> frames = new ArrayList<>();
  private final List<Report> reports = new ArrayList<>();
  private final WorkerSession session =
      new WorkerSession(
          this,
          new Report.WorkerHello(
              1, 1, new WorkerAddress("a", "a", ""), 1, 1, 1 << 30, Map.of(), Map.of(), ""),
          reports::add);

  @Test
  void compressesCommandThatExceedsOneFrame() {
    Command command = createCommand(33);
    session.sendCommand(command);

    assertThat(frames.getFirst().length).isLessThan(Transport.MAX_FRAME_BYTES);
    assertThat(MessageCodec.COMMANDS.decodeMessage(frames.getFirst()).equals(command)).isTrue();
  }

  @Test
  void failsAttemptWhoseCommandExceedsTheLimit() {
    session.sendCommand(createCommand(65));

    assertThat(frames.size()).isZero();
    Report.Failed failed = (Report.Failed) reports.getFirst();
    assertThat(failed.attempt()).isEqualTo(ATTEMPT);
    assertThat(failed.failure().isFatal()).isTrue();
  }

  @Test
  void reportsOneFailureForBroadcastThatExceedsTheLimit() {
    WorkerSession.broadcastCommand(List.of(session, session), createCommand(65));

    assertThat(frames.size()).isZero();
    assertThat(reports).singleElement().isInstanceOf(Report.Failed.class);
  }

  private static Command createCommand(int mebibyteCount) {
    PartitionState partition =
        new PartitionState(
            new PartitionPosition(0, 0, false, "x".repeat(1 << 20)), 0, 0, null, null);
    return new Command.CheckInput(
        ATTEMPT,
        List.of(new SourceSnapshot("input", Collections.nCopies(mebibyteCount, partition))),
        0,
        false,
        false);
  }

  @Override
  public void sendFrame(List<ByteBuffer> parts) {
    frames.add(parts.getFirst().array());
  }

  @Override
  public void close() {}
}
