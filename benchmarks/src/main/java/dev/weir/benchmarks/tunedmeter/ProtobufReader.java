package dev.weir.benchmarks.tunedmeter;

import dev.weir.api.source.InvalidRecordException;

/**
 * Reads the Protobuf wire format. It accepts exactly the messages that protobuf-java accepts, and
 * allocates nothing for them.
 */
final class ProtobufReader {

  private static final int VARINT = 0;
  private static final int FIXED64 = 1;
  private static final int LENGTH_DELIMITED = 2;
  private static final int START_GROUP = 3;
  private static final int END_GROUP = 4;
  private static final int FIXED32 = 5;
  private static final int MAX_GROUP_DEPTH = 100;

  private final byte[] bytes;
  private final int end;
  private int position;

  ProtobufReader(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = offset;
    this.end = offset + length;
  }

  static int getFieldNumber(int tag) {
    return tag >>> 3;
  }

  static boolean isVarint(int tag) {
    return (tag & 7) == VARINT;
  }

  static long decodeZigZag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }

  boolean hasRemaining() {
    return position < end;
  }

  int readTag() throws InvalidRecordException {
    int tag = (int) readVarint();
    if (getFieldNumber(tag) == 0) throw createException("a tag has field number 0");
    return tag;
  }

  long readVarint() throws InvalidRecordException {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      if (position == end) throw createException("the message ends inside a field");
      byte next = bytes[position++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) return value;
    }
    throw createException("a varint is longer than 10 bytes");
  }

  void skipField(int tag) throws InvalidRecordException {
    skipField(tag, 0);
  }

  private void skipField(int tag, int groupDepth) throws InvalidRecordException {
    switch (tag & 7) {
      case VARINT -> readVarint();
      case FIXED64 -> skipBytes(Long.BYTES);
      case LENGTH_DELIMITED -> skipBytes((int) readVarint());
      case START_GROUP -> skipGroup(tag - START_GROUP + END_GROUP, groupDepth + 1);
      case FIXED32 -> skipBytes(Integer.BYTES);
      default -> throw createException("a tag has the unexpected wire type " + (tag & 7));
    }
  }

  private void skipGroup(int endTag, int groupDepth) throws InvalidRecordException {
    if (groupDepth > MAX_GROUP_DEPTH) {
      throw createException("groups are nested more than " + MAX_GROUP_DEPTH + " deep");
    }
    for (int tag = readTag(); tag != endTag; tag = readTag()) skipField(tag, groupDepth);
  }

  private void skipBytes(int count) throws InvalidRecordException {
    if (count < 0 || count > end - position)
      throw createException("the message ends inside a field");
    position += count;
  }

  private static InvalidRecordException createException(String cause) {
    return new InvalidRecordException("malformed Protobuf (" + cause + ")");
  }
}
