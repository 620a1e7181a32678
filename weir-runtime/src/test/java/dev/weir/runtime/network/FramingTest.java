package dev.weir.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class FramingTest {
  @Property(seed = "1", tries = 300)
  void framesSurviveAnySegmentation(
      @ForAll @Size(max = 20) List<byte[]> frames,
      @ForAll @IntRange(max = 10) int firstPartLength,
      @ForAll @IntRange(min = 1, max = 100) int segmentLength)
      throws IOException {
    FrameQueue queue = new FrameQueue();
    for (byte[] frame : frames) {
      int split = Math.min(firstPartLength, frame.length);
      queue.addFrame(
          List.of(
              ByteBuffer.wrap(frame, 0, split),
              ByteBuffer.wrap(frame, split, frame.length - split)));
    }
    FrameReader reader = new FrameReader();
    List<byte[]> received = new ArrayList<>();
    while (queue.getByteCount() > 0) {
      ByteBuf segment = Unpooled.buffer();
      queue.drainBytes(segment, (int) Math.min(segmentLength, queue.getByteCount()));
      for (byte[] frame; (frame = reader.readFrame(segment)) != null; ) {
        received.add(frame);
      }
    }
    assertThat(received).containsExactlyElementsOf(frames);
  }
}
