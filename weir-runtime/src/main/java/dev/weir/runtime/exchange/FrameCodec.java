package dev.weir.runtime.exchange;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.Credit;
import dev.weir.runtime.exchange.ExchangeMessage.CreditRequest;
import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import dev.weir.runtime.protocol.AttemptId;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Encodes the messages of one attempt as a frame: the attempt, a sequence number, all message
 * headers, and then all batch contents.
 */
public final class FrameCodec {
  private static final int BATCH = 0;
  private static final int CREDIT = 1;
  private static final int PROGRESS = 2;
  private static final int CREDIT_REQUEST = 3;

  /** A message on {@code hop} of the shuffle to {@code stage}. A credit travels backwards. */
  public record Envelope(int stage, int hop, ExchangeMessage message) {}

  /** A decoded frame. Its batches share the frame's array. */
  public record Frame(AttemptId attempt, long sequenceNumber, List<Envelope> envelopes) {}

  private FrameCodec() {}

  static List<ByteBuffer> encodeFrame(Frame frame) {
    ByteArrayOutput headers = new ByteArrayOutput(128);
    int lengthOffset = headers.reserveBytes(Integer.BYTES);
    headers.writeString(frame.attempt().jobId());
    headers.writeVarLong(frame.attempt().epoch());
    headers.writeVarLong(frame.sequenceNumber());
    List<ByteBuffer> parts = new ArrayList<>();
    for (Envelope envelope : frame.envelopes()) {
      headers.writeVarLong(envelope.stage());
      headers.writeVarLong(envelope.hop());
      switch (envelope.message()) {
        case Batch batch -> {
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
        }
        case Progress progress -> {
          headers.writeByte(PROGRESS);
          headers.writeVarLong(progress.barrier());
          headers.writeLong(progress.watermark());
          headers.writeLong(progress.paceWatermark());
          headers.writeVarLong(progress.lastWorkerIndex());
        }
      }
    }
    LittleEndian.putInt(headers.getArray(), lengthOffset, headers.getLength());
    parts.addFirst(ByteBuffer.wrap(headers.getArray(), 0, headers.getLength()));
    return parts;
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
    List<Envelope> envelopes = new ArrayList<>();
    int contentOffset = headersEnd;
    while (input.getPosition() < headersEnd) {
      Envelope envelope =
          new Envelope(
              readIndex(input), readIndex(input), readMessage(input, bytes, contentOffset));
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
    return new Frame(attempt, sequenceNumber, envelopes);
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

  private static ExchangeMessage readMessage(
      ByteArrayInput input, byte[] bytes, int contentOffset) {
    int type = input.readByte();
    return switch (type) {
      case BATCH -> new Batch(readIndex(input), bytes, contentOffset, readIndex(input));
      case CREDIT_REQUEST -> new CreditRequest();
      case CREDIT -> new Credit(input.readVarLong(), readIndex(input));
      case PROGRESS ->
          new Progress(input.readVarLong(), input.readLong(), input.readLong(), readIndex(input));
      default -> throw new IllegalArgumentException("Unknown exchange message type " + type);
    };
  }

  private static int readIndex(ByteArrayInput input) {
    return Math.toIntExact(input.readVarLong());
  }
}
