package dev.weir.connectors.kafka.source;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Reads the header fields of the Kafka record batch (format 2) that starts at {@code index}. */
final class BatchHeader {
  static final int SIZE_BYTES = 61;
  static final byte SUPPORTED_FORMAT = 2;

  /** The bytes up to and including the format version, whose index is the same in all formats. */
  static final int PREFIX_BYTES = 17;

  /** The CRC covers everything from here to the end of the batch. */
  static final int ATTRIBUTES_INDEX = 21;

  private static final int LENGTH_INDEX = 8;
  private static final int LEADER_EPOCH_INDEX = 12;
  private static final int FORMAT_INDEX = 16;
  private static final int CRC_INDEX = 17;
  private static final int LAST_OFFSET_DELTA_INDEX = 23;
  private static final int BASE_TIMESTAMP_INDEX = 27;
  private static final int MAX_TIMESTAMP_INDEX = 35;
  private static final int PRODUCER_ID_INDEX = 43;
  private static final int RECORD_COUNT_INDEX = 57;
  private static final int COMPRESSION_MASK = 0x07;
  private static final int LOG_APPEND_TIME_FLAG = 0x08;
  private static final int TRANSACTIONAL_FLAG = 0x10;
  private static final int CONTROL_FLAG = 0x20;
  private static final int DELETE_HORIZON_FLAG = 0x40;

  private BatchHeader() {}

  static long getBaseOffset(ByteBuffer buffer, int index) {
    return buffer.getLong(index);
  }

  /** Returns the offset after the batch's last. */
  static long getNextOffset(ByteBuffer buffer, int index) {
    return getBaseOffset(buffer, index) + buffer.getInt(index + LAST_OFFSET_DELTA_INDEX) + 1;
  }

  /** Returns the size of the whole batch, header included. */
  static int getBatchBytes(ByteBuffer buffer, int index) {
    return LEADER_EPOCH_INDEX + buffer.getInt(index + LENGTH_INDEX);
  }

  static int getLeaderEpoch(ByteBuffer buffer, int index) {
    return buffer.getInt(index + LEADER_EPOCH_INDEX);
  }

  static void setLeaderEpoch(ByteBuffer buffer, int index, int epoch) {
    buffer.putInt(index + LEADER_EPOCH_INDEX, epoch);
  }

  static byte getFormat(ByteBuffer buffer, int index) {
    return buffer.get(index + FORMAT_INDEX);
  }

  static int getCrc(ByteBuffer buffer, int index) {
    return buffer.getInt(index + CRC_INDEX);
  }

  static int getCompressionId(ByteBuffer buffer, int index) {
    return buffer.getShort(index + ATTRIBUTES_INDEX) & COMPRESSION_MASK;
  }

  static boolean isTransactional(ByteBuffer buffer, int index) {
    return (buffer.getShort(index + ATTRIBUTES_INDEX) & TRANSACTIONAL_FLAG) != 0;
  }

  static boolean hasValidCrc(ByteBuffer buffer, int index) {
    CRC32C crc = new CRC32C();
    crc.update(
        buffer.slice(index + ATTRIBUTES_INDEX, getBatchBytes(buffer, index) - ATTRIBUTES_INDEX));
    return (int) crc.getValue() == getCrc(buffer, index);
  }

  static boolean isControl(ByteBuffer buffer, int index) {
    return (buffer.getShort(index + ATTRIBUTES_INDEX) & CONTROL_FLAG) != 0;
  }

  static boolean hasDeleteHorizon(ByteBuffer buffer, int index) {
    return (buffer.getShort(index + ATTRIBUTES_INDEX) & DELETE_HORIZON_FLAG) != 0;
  }

  /** A broker that sets the time writes it only into the header. */
  static long computeTimestamp(ByteBuffer buffer, int index, long recordDelta) {
    return (buffer.getShort(index + ATTRIBUTES_INDEX) & LOG_APPEND_TIME_FLAG) != 0
        ? buffer.getLong(index + MAX_TIMESTAMP_INDEX)
        : buffer.getLong(index + BASE_TIMESTAMP_INDEX) + recordDelta;
  }

  static long getProducerId(ByteBuffer buffer, int index) {
    return buffer.getLong(index + PRODUCER_ID_INDEX);
  }

  static int getRecordCount(ByteBuffer buffer, int index) {
    return buffer.getInt(index + RECORD_COUNT_INDEX);
  }
}
