package dev.weir.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.Credit;
import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import dev.weir.runtime.exchange.FrameCodec.Envelope;
import dev.weir.runtime.exchange.FrameCodec.Frame;
import dev.weir.runtime.protocol.AttemptId;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FrameCodecTest {
  private static final int PREFIX_BYTES = 9;

  @Property(seed = "1", tries = 300)
  void decodesWhatWasEncoded(@ForAll long seed) {
    Frame frame = createFrame(new SplittableRandom(seed));
    Frame decoded = FrameCodec.decodeFrame(encodeFrame(frame), PREFIX_BYTES);
    assertThat(decoded.attempt()).isEqualTo(frame.attempt());
    assertThat(decoded.sequenceNumber()).isEqualTo(frame.sequenceNumber());
    assertThat(describeMessages(decoded)).isEqualTo(describeMessages(frame));
  }

  @Property(seed = "2", tries = 50)
  void refusesATruncatedOrExtendedFrame(@ForAll long seed) {
    byte[] bytes = encodeFrame(createFrame(new SplittableRandom(seed)));
    for (int length = PREFIX_BYTES; length < bytes.length + 10; length++) {
      if (length == bytes.length) continue;
      byte[] resized = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> FrameCodec.decodeFrame(resized, PREFIX_BYTES))
          .isInstanceOf(RuntimeException.class);
    }
  }

  @Property(seed = "3", tries = 3000)
  void damagedFrameIsRefusedOrStaysWithinItsBytes(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    byte[] bytes = encodeFrame(createFrame(random));
    for (int count = 1 + random.nextInt(3); count > 0; count--)
      bytes[random.nextInt(PREFIX_BYTES, bytes.length)] = (byte) random.nextInt();
    Frame decoded;
    try {
      decoded = FrameCodec.decodeFrame(bytes, PREFIX_BYTES);
    } catch (RuntimeException _) {
      return; // The transport closes the connection. An Error would fail the test.
    }
    for (Envelope envelope : decoded.envelopes()) {
      if (envelope.message() instanceof Batch batch) {
        assertThat(batch.offset()).isGreaterThan(PREFIX_BYTES);
        assertThat(batch.length()).isBetween(0, bytes.length - batch.offset());
      }
    }
  }

  @Property(seed = "4", tries = 300)
  void packsOnlyBatchesWhoseRecordsHaveOneLength(@ForAll long seed, @ForAll boolean hasOneLength) {
    Batch batch = createBatch(new SplittableRandom(seed), hasOneLength);
    Frame frame = wrapBatch(batch);

    byte[] bytes = encodeFrame(frame);

    assertThat(describeMessages(FrameCodec.decodeFrame(bytes, PREFIX_BYTES)))
        .isEqualTo(describeMessages(frame));
    assertThat(bytes.length < batch.length()).isEqualTo(hasOneLength);
  }

  @Property(seed = "5", tries = 1000)
  void damagedPackedBatchIsRefusedOrStaysSmall(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    byte[] bytes = encodeFrame(wrapBatch(createBatch(random, true)));
    bytes[random.nextInt(PREFIX_BYTES, 60)] = (byte) random.nextInt();
    Frame decoded;
    try {
      decoded = FrameCodec.decodeFrame(bytes, PREFIX_BYTES);
    } catch (RuntimeException _) {
      return; // The transport closes the connection. An Error would fail the test.
    }
    for (Envelope envelope : decoded.envelopes()) {
      if (envelope.message() instanceof Batch batch)
        assertThat(batch.length()).isBetween(0, 2 * BatchArrayPool.MAX_BATCH_BYTES);
    }
  }

  private static Frame wrapBatch(Batch batch) {
    Envelope envelope = new Envelope(1, 0, batch);
    return new Frame(
        new AttemptId("job", 1),
        7,
        8,
        List.of(envelope, new Envelope(1, 0, new Credit(5, 6, 7, 4))));
  }

  /** Returns records with several bases, after some bytes that are not part of the batch. */
  private static Batch createBatch(SplittableRandom random, boolean hasOneLength) {
    int offset = random.nextInt(20);
    BatchWriter writer = new BatchWriter(3, new byte[0]);
    RecordPosition position = new RecordPosition();
    int paddingBytes = random.nextInt(24, 60);
    int recordCount = random.nextInt(60, 500);
    int longerIndex = hasOneLength ? -1 : random.nextInt(recordCount);
    for (int index = 0, partition = 0; index < recordCount; index++) {
      if (random.nextInt(20) == 0) partition++;
      position.moveTo(partition, 1000L * partition + index, index / 7);
      writer.beginRecord(position);
      writer.getOutput().writeLong(random.nextInt(1 << 20));
      writer.getOutput().writeInt(random.nextInt());
      for (int count = paddingBytes + (index == longerIndex ? 1 : 0); count > 0; count--)
        writer.getOutput().writeByte(9);
      writer.endRecord(Long.BYTES);
    }
    byte[] bytes = new byte[offset + writer.getLength()];
    System.arraycopy(writer.getArray(), 0, bytes, offset, writer.getLength());
    return new Batch(3, bytes, offset, writer.getLength());
  }

  private static Frame createFrame(SplittableRandom random) {
    return new Frame(
        new AttemptId("job-" + random.nextInt(), createCount(random)),
        createCount(random),
        createCount(random),
        Stream.generate(
                () -> new Envelope(random.nextInt(4), random.nextInt(2), createMessage(random)))
            .limit(random.nextInt(6))
            .toList());
  }

  private static ExchangeMessage createMessage(SplittableRandom random) {
    int task = random.nextInt(4096);
    byte[] bytes = new byte[60];
    random.nextBytes(bytes);
    return switch (random.nextInt(5)) {
      case 0 -> new Batch(task, bytes, random.nextInt(30), random.nextInt(30));
      case 1 -> new Credit(createCount(random), task, createCount(random), createCount(random));
      case 2 -> new ExchangeMessage.CreditRequest();
      case 3 ->
          new ExchangeMessage.OrderStatus(
              createCount(random), createCount(random), createCount(random), 3, task);
      default ->
          new Progress(
              createCount(random),
              random.nextLong(),
              new Pace(random.nextLong(), random.nextLong()),
              task,
              createCount(random));
    };
  }

  private static long createCount(SplittableRandom random) {
    return random.nextLong() >>> random.nextInt(1, Long.SIZE);
  }

  private static byte[] encodeFrame(Frame frame) {
    List<ByteBuffer> parts = FrameCodec.encodeFrame(frame, true);
    ByteBuffer bytes =
        ByteBuffer.allocate(PREFIX_BYTES + parts.stream().mapToInt(ByteBuffer::remaining).sum());
    bytes.position(PREFIX_BYTES);
    parts.forEach(bytes::put);
    return bytes.array();
  }

  /** Replaces each batch with a value that compares its content, not its array. */
  private static List<Object> describeMessages(Frame frame) {
    return frame.envelopes().stream()
        .<Object>map(
            envelope ->
                envelope.message() instanceof Batch batch
                    ? List.of(
                        envelope.stage(),
                        envelope.hop(),
                        batch.receiverTask(),
                        ByteBuffer.wrap(batch.bytes(), batch.offset(), batch.length()))
                    : envelope)
        .toList();
  }
}
