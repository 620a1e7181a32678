package dev.weir.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.platform.Transport;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.WorkerAddress;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Checks when worker 0, which runs task 0, turns its messages into frames. */
class FrameCoalescingTest {
  private static final int LINK_HEADER_BYTES = 1 + Long.BYTES;

  private record Timer(Duration delay, Runnable action) {}

  private final List<Timer> timers = new ArrayList<>();
  private final Map<String, List<byte[]>> framesByAddress = new HashMap<>();

  @Test
  void smallClusterSendsEachUrgentMessageAtOnce() {
    Exchange exchange = createExchange(11);
    exchange.sendBatch(createBatch(1, 10, true));
    exchange.sendBatch(createBatch(1, 20, true));
    assertThat(listMessageCounts(1)).containsExactly(1, 1);
    assertThat(timers).isEmpty();
  }

  @Test
  void largeClusterSendsOneFrameForEachPeerAfterOneTimer() {
    Exchange exchange = createExchange(200);
    exchange.sendBatch(createBatch(1, 10, false));
    exchange.sendBatch(createBatch(1, 20, true));
    exchange.sendBatch(createBatch(1, 30, true));
    exchange.sendBatch(createBatch(2, 10, true));
    exchange.sendBatch(createBatch(3, 10, false));
    assertThat(listMessageCounts(1)).isEmpty();
    assertThat(timers).extracting(Timer::delay).containsExactly(Duration.ofMillis(100));

    timers.removeFirst().action().run();
    assertThat(decodeFrames(1).getFirst().messages())
        .extracting(message -> ((Batch) message).length())
        .containsExactly(10, 20, 30);
    assertThat(listMessageCounts(2)).containsExactly(1);
    assertThat(listMessageCounts(3)).isEmpty();

    exchange.flushOutboxes();
    assertThat(listMessageCounts(1)).containsExactly(3);
    assertThat(listMessageCounts(3)).containsExactly(1);
  }

  @Test
  void creditAfterAFlushStartsANewTimer() {
    Exchange exchange = createExchange(12);
    exchange.sendBatch(createBatch(1, 10, true));
    timers.removeFirst().action().run();
    exchange.returnCredit(
        new Batch(new Channel(0, 1, 1, 0), 1, 10, true, new byte[10], 0, 10), false, 0);
    assertThat(listMessageCounts(1)).containsExactly(1);

    timers.removeFirst().action().run();
    assertThat(decodeFrames(1))
        .extracting(FrameCodec.Frame::sequenceNumber)
        .containsExactly(0L, 1L);
    assertThat(decodeFrames(1).getLast().messages())
        .hasExactlyElementsOfTypes(ExchangeMessage.Credit.class);
  }

  @Test
  void barrierLeavesAtOnceBehindTheCollectedBatches() {
    Exchange exchange = createExchange(12);
    exchange.sendBatch(createBatch(1, 10, true));
    exchange.sendProgress(0, 0, new Progress(1, 1, 0, Long.MAX_VALUE, 0), true);
    assertThat(decodeFrames(1).getFirst().messages())
        .hasExactlyElementsOfTypes(Batch.class, Progress.class);
    assertThat(listMessageCounts(11)).containsExactly(1);

    timers.removeFirst().action().run();
    assertThat(listMessageCounts(1)).containsExactly(2);
  }

  @Test
  void fullOutboxLeavesWithoutWaiting() {
    Exchange exchange = createExchange(12);
    for (int index = 0; index < 5; index++) exchange.sendBatch(createBatch(1, 64 << 10, false));
    assertThat(listMessageCounts(1)).containsExactly(4);
  }

  private static Batch createBatch(int receiverTask, int length, boolean requestsCredit) {
    Channel channel = new Channel(0, 0, 1, receiverTask);
    return new Batch(channel, 1, length, requestsCredit, new byte[length], 0, length);
  }

  private List<Integer> listMessageCounts(int workerIndex) {
    return decodeFrames(workerIndex).stream().map(frame -> frame.messages().size()).toList();
  }

  /** Returns the frames after the link's HELLO. */
  private List<FrameCodec.Frame> decodeFrames(int workerIndex) {
    return framesByAddress.getOrDefault("address-" + workerIndex, List.of()).stream()
        .skip(1)
        .map(bytes -> FrameCodec.decodeFrame(bytes, LINK_HEADER_BYTES))
        .toList();
  }

  private Exchange createExchange(int workerCount) {
    List<Integer> indexes = IntStream.range(0, workerCount).boxed().toList();
    List<WorkerAddress> workers =
        indexes.stream()
            .map(index -> new WorkerAddress("w" + index, "id-" + index, "address-" + index))
            .toList();
    Transport transport =
        createStub(
            Transport.class, "openConnection", arguments -> openConnection((String) arguments[0]));
    PeerLinks links =
        new PeerLinks(transport, "id-0", createStub(PeerLinks.Listener.class, "", _ -> null));
    workers.stream().skip(1).forEach(links::ensureLink);
    return new Exchange(
        new Command.Deploy(
            new AttemptId("job", 1),
            "job",
            new JobRecord.Configuration("", new JobSettings(workerCount, 1000, 1, Map.of())),
            new Placement(workers, indexes),
            0,
            1,
            List.of(),
            Map.of(),
            List.of(),
            Map.of(),
            List.of()),
        List.of(List.of(), List.of(0)),
        links,
        createStub(
            Scheduler.class,
            "scheduleAction",
            arguments -> timers.add(new Timer((Duration) arguments[0], (Runnable) arguments[1]))),
        createStub(Exchange.Listener.class, "deliverMessage", _ -> null));
  }

  private Connection openConnection(String address) {
    return new Connection() {
      @Override
      public void sendFrame(List<ByteBuffer> parts) {
        ByteBuffer frame =
            ByteBuffer.allocate(parts.stream().mapToInt(ByteBuffer::remaining).sum());
        parts.forEach(frame::put);
        framesByAddress.computeIfAbsent(address, _ -> new ArrayList<>()).add(frame.array());
      }

      @Override
      public void close() {}
    };
  }

  /** Returns an object that implements {@code methodName}, and fails the test on any other call. */
  private static <T> T createStub(
      Class<T> type, String methodName, Function<Object[], @Nullable Object> implementation) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              assertThat(method.getName()).isEqualTo(methodName);
              return implementation.apply(arguments);
            }));
  }
}
