package dev.weir.connectors.kafka.source;

import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.utils.Utils;

/**
 * Copies values, and bounds one poll of the stock consumer in bytes, which itself bounds only the
 * record count. When a deserializer throws, the consumer returns the records before the current
 * one, and retries that one in the next poll.
 */
final class BoundedDeserializer implements Deserializer<byte[]> {
  /** Ends a poll. The consumer throws it only for a poll's first record, which is too large. */
  static final class LimitExceededException extends SerializationException {
    private static final long serialVersionUID = 1;
  }

  private final int pollBytes;
  private final int maxRecordBytes;
  private long polledBytes;
  private int lastKeyBytes;

  BoundedDeserializer(int pollBytes, int maxRecordBytes) {
    this.pollBytes = pollBytes;
    this.maxRecordBytes = maxRecordBytes;
  }

  void beginPoll() {
    polledBytes = 0;
    lastKeyBytes = 0;
  }

  /** Counts a key from the next record on, so that it cannot end the poll at its own value. */
  void countKey(byte[] key) {
    polledBytes += lastKeyBytes;
    lastKeyBytes = key.length;
    if (polledBytes > pollBytes) throw new LimitExceededException();
  }

  @Override
  public byte[] deserialize(String topicName, Headers headers, ByteBuffer value) {
    long sizeBytes = value.remaining();
    if (polledBytes > pollBytes || sizeBytes > maxRecordBytes) throw new LimitExceededException();
    for (Header header : headers) {
      sizeBytes += header.key().length() + (header.value() == null ? 0 : header.value().length);
    }
    polledBytes += sizeBytes;
    return Utils.toArray(value);
  }

  @Override
  public byte[] deserialize(String topicName, byte[] value) {
    return value;
  }
}
