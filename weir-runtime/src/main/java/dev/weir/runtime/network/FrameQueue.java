package dev.weir.runtime.network;

import dev.weir.runtime.platform.Transport;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The frames that wait for a socket, in the senders' own buffers. Any thread adds; one thread
 * drains. Each byte is copied once, into the buffer that the socket reads.
 */
final class FrameQueue {
  private final Queue<ByteBuffer[]> frames = new ConcurrentLinkedQueue<>();
  private final Queue<ByteBuffer> currentParts = new ArrayDeque<>();
  private final AtomicLong byteCount = new AtomicLong();

  /** Adds a frame, and leaves the positions of {@code parts} unchanged. */
  void addFrame(List<ByteBuffer> parts) {
    ByteBuffer[] frame = new ByteBuffer[parts.size() + 1];
    long length = 0;
    int index = 1;
    for (ByteBuffer part : parts) {
      frame[index++] = part.duplicate();
      length += part.remaining();
    }
    if (length > Transport.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "A frame of %d bytes exceeds the limit of %d"
              .formatted(length, Transport.MAX_FRAME_BYTES));
    }
    frame[0] = ByteBuffer.allocate(Integer.BYTES).putInt(0, (int) length);
    frames.add(frame);
    byteCount.addAndGet(Integer.BYTES + length); // Last, so that counted bytes can be drained.
  }

  /** Returns how many bytes can be drained, length prefixes included. */
  long getByteCount() {
    return byteCount.get();
  }

  /** Moves exactly {@code length} bytes, at most {@link #getByteCount}, to {@code target}. */
  void drainBytes(ByteBuf target, int length) {
    for (int remaining = length; remaining > 0; ) {
      if (currentParts.isEmpty()) {
        Collections.addAll(currentParts, frames.remove());
      }
      ByteBuffer part = currentParts.element();
      int limit = part.limit();
      int partLength = Math.min(remaining, part.remaining());
      target.writeBytes(part.limit(part.position() + partLength));
      remaining -= partLength;
      if (!part.limit(limit).hasRemaining()) {
        currentParts.remove();
      }
    }
    byteCount.addAndGet(-length);
  }

  /** Releases the frames of a closed connection. Nothing is drained afterwards. */
  void discardFrames() {
    frames.clear();
    currentParts.clear();
  }
}
