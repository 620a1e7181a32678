package dev.weir.runtime.exchange;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.Credit;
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

  /** A decoded frame. Its batches share the frame's array. */
  public record Frame(AttemptId attempt, long sequenceNumber, List<ExchangeMessage> messages) {}

  private FrameCodec() {}

  static List<ByteBuffer> encodeFrame(Frame frame) {
    ByteArrayOutput headers = new ByteArrayOutput(128);
    int lengthOffset = headers.reserveBytes(Integer.BYTES);
    headers.writeString(frame.attempt().jobId());
    headers.writeVarLong(frame.attempt().epoch());
    headers.writeVarLong(frame.sequenceNumber());
    List<ByteBuffer> parts = new ArrayList<>();
    for (ExchangeMessage message : frame.messages()) {
      switch (message) {
        case Batch batch -> {
          writeChannel(headers, BATCH, batch.channel(), batch.requestsCredit());
          headers.writeVarLong(batch.checkpoint());
          headers.writeVarLong(batch.sentByteCount());
          headers.writeVarLong(batch.length());
          parts.add(ByteBuffer.wrap(batch.bytes(), batch.offset(), batch.length()));
        }
        case Credit credit -> {
          writeChannel(headers, CREDIT, credit.channel(), credit.wasHeld());
          headers.writeVarLong(credit.processedByteCount());
          headers.writeVarLong(credit.residenceNanos());
        }
        case Progress progress -> {
          headers.writeByte(PROGRESS);
          headers.writeVarLong(progress.receiverStage());
          headers.writeVarLong(progress.barrier());
          headers.writeLong(progress.watermark());
          headers.writeLong(progress.paceWatermark());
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
    List<ExchangeMessage> messages = new ArrayList<>();
    int contentOffset = headersEnd;
    while (input.getPosition() < headersEnd) {
      int type = input.readByte();
      switch (type) {
        case BATCH -> {
          Channel channel = readChannel(input);
          boolean requestsCredit = input.readByte() != 0;
          Batch batch =
              new Batch(
                  channel,
                  input.readVarLong(),
                  input.readVarLong(),
                  requestsCredit,
                  bytes,
                  contentOffset,
                  readIndex(input));
          contentOffset =
              Objects.checkFromIndexSize(contentOffset, batch.length(), bytes.length)
                  + batch.length();
          messages.add(batch);
        }
        case CREDIT -> {
          Channel channel = readChannel(input);
          boolean wasHeld = input.readByte() != 0;
          messages.add(new Credit(channel, input.readVarLong(), wasHeld, input.readVarLong()));
        }
        case PROGRESS ->
            messages.add(
                new Progress(
                    readIndex(input), input.readVarLong(), input.readLong(), input.readLong(), 0));
        default -> throw new IllegalArgumentException("Unknown exchange message type " + type);
      }
    }
    if (contentOffset != bytes.length) {
      throw new IllegalArgumentException(
          "The frame has %d bytes, expected %d".formatted(bytes.length, contentOffset));
    }
    return new Frame(attempt, sequenceNumber, messages);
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

  private static void writeChannel(
      ByteArrayOutput output, int type, Channel channel, boolean flag) {
    output.writeByte(type);
    output.writeVarLong(channel.senderStage());
    output.writeVarLong(channel.senderTask());
    output.writeVarLong(channel.receiverStage());
    output.writeVarLong(channel.receiverTask());
    output.writeByte(flag ? 1 : 0);
  }

  private static Channel readChannel(ByteArrayInput input) {
    return new Channel(readIndex(input), readIndex(input), readIndex(input), readIndex(input));
  }

  private static int readIndex(ByteArrayInput input) {
    return Math.toIntExact(input.readVarLong());
  }
}
