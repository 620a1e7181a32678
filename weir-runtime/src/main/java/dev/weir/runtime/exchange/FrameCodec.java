package dev.weir.runtime.exchange;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.Credit;
import dev.weir.runtime.exchange.ExchangeMessage.CreditRequest;
import dev.weir.runtime.exchange.ExchangeMessage.OrderStatus;
import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import dev.weir.runtime.protocol.AttemptId;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Encodes the messages of one attempt as a frame: the attempt, a sequence number, the sender's heap
 * limit, all message headers, and then all batch contents. A packed batch is part of its header.
 */
public final class FrameCodec {
  private static final int BATCH = 0;
  private static final int CREDIT = 1;
  private static final int PROGRESS = 2;
  private static final int CREDIT_REQUEST = 3;
  private static final int PACKED_BATCH = 4;
  private static final int ORDER_STATUS = 5;

  /** A message on {@code hop} of the shuffle to {@code stage}. A credit travels backwards. */
  public record Envelope(int stage, int hop, ExchangeMessage message) {}

  /** A decoded frame. Batches that were not packed share the frame's array. */
  public record Frame(
      AttemptId attempt, long sequenceNumber, long heapLimitBytes, List<Envelope> envelopes) {}

  private FrameCodec() {}

  static List<ByteBuffer> encodeFrame(Frame frame, boolean packsBatches) {
    ByteArrayOutput headers =
        new ByteArrayOutput(128 + (packsBatches ? countBatchBytes(frame) / 2 : 0));
    int lengthOffset = headers.reserveBytes(Integer.BYTES);
    headers.writeString(frame.attempt().jobId());
    headers.writeVarLong(frame.attempt().epoch());
    headers.writeVarLong(frame.sequenceNumber());
    headers.writeVarLong(frame.heapLimitBytes());
    List<ByteBuffer> parts = new ArrayList<>();
    BatchPacker packer = new BatchPacker();
    for (Envelope envelope : frame.envelopes()) {
      headers.writeVarLong(envelope.stage());
      headers.writeVarLong(envelope.hop());
      switch (envelope.message()) {
        case Batch batch -> {
          if (packsBatches && tryWritePackedBatch(batch, packer, headers)) continue;
          headers.writeByte(BATCH);
          headers.writeVarLong(batch.receiverTask());
          headers.writeVarLong(batch.length());
          parts.add(ByteBuffer.wrap(batch.bytes(), batch.offset(), batch.length()));
        }
        case CreditRequest _ -> headers.writeByte(CREDIT_REQUEST);
        case Credit credit -> {
          headers.writeByte(CREDIT);
          headers.writeVarLong(credit.queueNanos());
          headers.writeVarLong(credit.slowestTask());
          headers.writeVarLong(credit.bytesPerSecond());
          headers.writeVarLong(credit.transientNanos());
        }
        case Progress progress -> {
          headers.writeByte(PROGRESS);
          headers.writeVarLong(progress.barrier());
          headers.writeLong(progress.watermark());
          headers.writeLong(progress.pace().watermark());
          headers.writeLong(progress.pace().clock());
          headers.writeVarLong(progress.lastWorkerIndex());
          headers.writeVarLong(progress.frontier());
        }
        case OrderStatus status -> {
          headers.writeByte(ORDER_STATUS);
          headers.writeVarLong(status.requestedFrontier());
          headers.writeVarLong(status.appliedFrontier());
          headers.writeVarLong(status.windowSize());
          headers.writeVarLong(status.slowestStage());
          headers.writeVarLong(status.slowestTask());
        }
      }
    }
    LittleEndian.putInt(headers.getArray(), lengthOffset, headers.getLength());
    parts.addFirst(ByteBuffer.wrap(headers.getArray(), 0, headers.getLength()));
    return parts;
  }

  private static int countBatchBytes(Frame frame) {
    int byteCount = 0;
    for (Envelope envelope : frame.envelopes()) {
      if (envelope.message() instanceof Batch batch)
        byteCount += Math.min(batch.length(), BatchArrayPool.MAX_BATCH_BYTES);
    }
    return byteCount;
  }

  private static boolean tryWritePackedBatch(
      Batch batch, BatchPacker packer, ByteArrayOutput output) {
    int startOffset = output.getLength();
    output.writeByte(PACKED_BATCH);
    output.writeVarLong(batch.receiverTask());
    output.writeVarLong(batch.length());
    int lengthOffset = output.reserveBytes(Integer.BYTES);
    if (!packer.tryPackBatch(batch, output)) {
      output.truncateTo(startOffset);
      return false;
    }
    LittleEndian.putInt(
        output.getArray(), lengthOffset, output.getLength() - lengthOffset - Integer.BYTES);
    return true;
  }

  /**
   * Decodes the frame that starts at {@code offset}. A malformed one throws an unchecked exception.
   */
  static Frame decodeFrame(byte[] bytes, int offset) {
    ByteArrayInput input = new ByteArrayInput(bytes);
    input.setPosition(offset);
    int headersEnd = offset + input.readInt();
    AttemptId attempt = new AttemptId(readShortString(input), input.readVarLong());
    long sequenceNumber = input.readVarLong();
    long heapLimitBytes = input.readVarLong();
    List<Envelope> envelopes = new ArrayList<>();
    int contentOffset = headersEnd;
    BatchPacker packer = new BatchPacker();
    while (input.getPosition() < headersEnd) {
      int stage = readIndex(input);
      int hop = readIndex(input);
      int type = input.readByte();
      if (type == PACKED_BATCH) {
        envelopes.add(new Envelope(stage, hop, readPackedBatch(input, bytes, packer)));
        continue;
      }
      Envelope envelope = new Envelope(stage, hop, readMessage(type, input, bytes, contentOffset));
      if (envelope.message() instanceof Batch batch) {
        contentOffset =
            Objects.checkFromIndexSize(contentOffset, batch.length(), bytes.length)
                + batch.length();
      }
      envelopes.add(envelope);
    }
    if (contentOffset != bytes.length) {
      throw new IllegalArgumentException(
          "The frame has %d bytes, expected %d".formatted(bytes.length, contentOffset));
    }
    return new Frame(attempt, sequenceNumber, heapLimitBytes, envelopes);
  }

  /**
   * Reads a string of fewer than 128 bytes, so that a malformed length cannot cause a large
   * allocation.
   */
  static String readShortString(ByteArrayInput input) {
    byte[] text = new byte[input.readByte()];
    input.readBytes(text, 0, text.length);
    return new String(text, StandardCharsets.UTF_8);
  }

  private static Batch readPackedBatch(ByteArrayInput input, byte[] bytes, BatchPacker packer) {
    int receiverTask = readIndex(input);
    int length = readIndex(input);
    int packedLength = input.readInt();
    int offset = Objects.checkFromIndexSize(input.getPosition(), packedLength, bytes.length);
    input.setPosition(offset + packedLength);
    return new Batch(receiverTask, packer.unpackBatch(bytes, offset, length), 0, length);
  }

  private static ExchangeMessage readMessage(
      int type, ByteArrayInput input, byte[] bytes, int contentOffset) {
    return switch (type) {
      case BATCH -> new Batch(readIndex(input), bytes, contentOffset, readIndex(input));
      case CREDIT_REQUEST -> new CreditRequest();
      case CREDIT ->
          new Credit(
              input.readVarLong(), readIndex(input), input.readVarLong(), input.readVarLong());
      case PROGRESS ->
          new Progress(
              input.readVarLong(),
              input.readLong(),
              new Pace(input.readLong(), input.readLong()),
              readIndex(input),
              input.readVarLong());
      case ORDER_STATUS ->
          new OrderStatus(
              input.readVarLong(),
              input.readVarLong(),
              input.readVarLong(),
              readIndex(input),
              readIndex(input));
      default -> throw new IllegalArgumentException("Unknown exchange message type " + type);
    };
  }

  private static int readIndex(ByteArrayInput input) {
    return Math.toIntExact(input.readVarLong());
  }
}
