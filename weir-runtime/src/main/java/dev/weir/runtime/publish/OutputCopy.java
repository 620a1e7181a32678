package dev.weir.runtime.publish;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.state.table.Checksums;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * A copy on the heap of some parts of one stored object.
 *
 * @param firstName the name of the first try to upload the object
 * @param indexesByOffset for each part's offset in the object, its index in {@code bytes}
 */
@SuppressWarnings("ArrayRecordComponent")
public record OutputCopy(String firstName, byte[] bytes, Map<Integer, Integer> indexesByOffset) {
  /** The heap of one entry of {@link #indexesByOffset}, which may exceed that of its part. */
  private static final int INDEX_ENTRY_BYTES = 72;

  /** A copy that another worker has sent. */
  public record Message(AttemptId attempt, OutputCopy copy) {}

  /** Returns the heap that grows with the parts. */
  long countHeapBytes() {
    return bytes.length + (long) INDEX_ENTRY_BYTES * Math.max(0, indexesByOffset.size() - 1);
  }

  /** Returns the bytes of {@code part}, if this copy has them and their checksum matches. */
  Optional<ByteBuffer> findPart(StagedPart part) {
    return Optional.ofNullable(indexesByOffset.get(part.offset()))
        .filter(index -> part.length() <= bytes.length - index)
        .filter(index -> Checksums.computeChecksum(bytes, index, part.length()) == part.checksum())
        .map(index -> ByteBuffer.wrap(bytes, index, part.length()));
  }

  /** Encodes {@code parts} of an object that starts with {@code bytes}, without copying them. */
  static List<ByteBuffer> encodeMessage(
      AttemptId attempt, String firstName, byte[] bytes, List<StagedPart> parts) {
    ByteArrayOutput header = new ByteArrayOutput(128);
    header.writeString(attempt.jobId());
    header.writeVarLong(attempt.epoch());
    header.writeString(firstName);
    header.writeInt(parts.size());
    List<ByteBuffer> buffers = new ArrayList<>();
    for (StagedPart part : parts) {
      header.writeInt(part.offset());
      header.writeInt(part.length());
      buffers.add(ByteBuffer.wrap(bytes, part.offset(), part.length()));
    }
    buffers.addFirst(ByteBuffer.wrap(header.toByteArray()));
    return buffers;
  }

  /** Decodes the message at {@code offset}. A malformed one throws an unchecked exception. */
  public static Message decodeMessage(byte[] frame, int offset) {
    ByteArrayInput input = new ByteArrayInput(frame);
    input.setPosition(offset);
    AttemptId attempt = new AttemptId(input.readString(), input.readVarLong());
    String firstName = input.readString();
    int partCount = input.readInt();
    int index = Math.toIntExact(input.getPosition() + 2L * Integer.BYTES * partCount);
    Map<Integer, Integer> indexesByOffset = new HashMap<>();
    for (int part = 0; part < partCount; part++) {
      indexesByOffset.put(input.readInt(), index);
      int length = input.readInt();
      index = Objects.checkFromIndexSize(index, length, frame.length) + length;
    }
    return new Message(attempt, new OutputCopy(firstName, frame, indexesByOffset));
  }
}
