package dev.weir.runtime.network;

import dev.weir.runtime.platform.Transport;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into frames, each preceded by its length as a big-endian int. Each byte is
 * copied once, from the socket's buffer into the frame's array. Single-threaded.
 */
final class FrameReader {
  private int length;
  private int lengthByteCount;
  private byte @Nullable [] frame;
  private int frameByteCount;

  /**
   * Returns the next frame, or null after consuming all of {@code input} without completing one.
   */
  byte @Nullable [] readFrame(ByteBuf input) throws IOException {
    if (frame == null) {
      for (; lengthByteCount < Integer.BYTES; lengthByteCount++) {
        if (!input.isReadable()) {
          return null;
        }
        length = (length << 8) | input.readUnsignedByte();
      }
      if (length < 0 || length > Transport.MAX_FRAME_BYTES) {
        throw new IOException(
            "a frame of %d bytes exceeds the limit of %d"
                .formatted(Integer.toUnsignedLong(length), Transport.MAX_FRAME_BYTES));
      }
      frame = new byte[length];
      frameByteCount = 0;
      lengthByteCount = 0;
    }
    byte[] current = frame;
    int byteCount = Math.min(input.readableBytes(), current.length - frameByteCount);
    input.readBytes(current, frameByteCount, byteCount);
    frameByteCount += byteCount;
    if (frameByteCount < current.length) {
      return null;
    }
    frame = null;
    return current;
  }
}
