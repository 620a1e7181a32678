package dev.weir.connectors.kafka.sink.chunk;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import dev.weir.api.internal.ColumnValues;
import dev.weir.connectors.json.JsonRowEncoder;
import java.util.Arrays;

/**
 * Writes the records of {@link RecordEncoder} as LZ4 blocks, without ever building them. All that a
 * record has in common with the previous one, such as column names, unchanged values and headers,
 * becomes a match, and only the changed values are formatted (journal/live-cost.md).
 */
final class Lz4RecordEncoder {
  static final int MAX_RECORD_BYTES = 4 << 10;

  private final RecordEncoder<ColumnValues> records;
  private final JsonRowEncoder<ColumnValues> values;
  private final Lz4BlockWriter block = new Lz4BlockWriter();

  /** The bytes before each column's value, and those after the last value, with the headers. */
  private final byte[][] delimiters;

  private final int[] delimiterLengths;
  private final int delimiterBytes;
  private final int headerBytes;
  private final int keyIndex;

  private final boolean[] isInteger;

  /**
   * For each record of the block: a word that ends with its bytes before the key, its key field,
   * the length of its value, and its changed values.
   */
  private final ByteArrayOutput texts = new ByteArrayOutput(1 << 10);

  private final int[] textOffsets;
  private final int[] textLengths;

  /** Where the previous record's delimiters are in the uncompressed block. */
  private final int[] delimiterOffsets;

  private int recordCount;
  private int uncompressedBytes;
  private int previousLength;

  /** The offset in {@link #texts} of the whole first record, whose size is {@link #firstBytes}. */
  private int firstOffset;

  private int firstBytes;

  /** {@code keyIndex} is the column that is also the key, if it is an integer, or -1. */
  Lz4RecordEncoder(
      RecordEncoder<ColumnValues> records, JsonRowEncoder<ColumnValues> values, int keyIndex) {
    this.records = records;
    this.values = values;
    this.keyIndex = keyIndex;
    int columnCount = values.getColumnCount();
    delimiters = new byte[columnCount + 1][];
    Arrays.setAll(delimiters, values::getDelimiter);
    delimiterBytes = Arrays.stream(delimiters).mapToInt(delimiter -> delimiter.length).sum();
    ByteArrayOutput end = new ByteArrayOutput(0);
    end.writeBytes(delimiters[columnCount], 0, delimiters[columnCount].length);
    records.writeHeaders(end);
    headerBytes = end.getLength() - delimiters[columnCount].length;
    delimiters[columnCount] = end.toByteArray();
    delimiterLengths = Arrays.stream(delimiters).mapToInt(delimiter -> delimiter.length).toArray();
    isInteger = new boolean[columnCount];
    for (int index = 0; index < columnCount; index++) isInteger[index] = values.isInteger(index);
    textOffsets = new int[columnCount];
    textLengths = new int[columnCount];
    delimiterOffsets = new int[columnCount + 1];
  }

  int getUncompressedByteCount() {
    return uncompressedBytes;
  }

  /**
   * Appends a record, unless it exceeds {@link #MAX_RECORD_BYTES}; then the block must be finished.
   * {@code isChanged} must be true for each column that differs from the block's previous row.
   */
  boolean tryAppendRecord(ColumnValues row, boolean[] isChanged, int offsetDelta) {
    int keyOffset = texts.reserveBytes(Long.BYTES) + Long.BYTES;
    if (keyIndex < 0) records.writeKey(row, texts);
    else RecordEncoder.writeIntegerKey(row.numbers[keyIndex], texts);
    int keyEnd = texts.reserveBytes(BatchBuilder.USUAL_LENGTH_SIZE);
    int valueBytes = formatValues(row, isChanged, keyOffset, keyEnd);
    int offsetDeltaBytes = Varints.getVarintSize(offsetDelta);
    int valueLengthBytes = Varints.getVarintSize(valueBytes);
    int length =
        BatchBuilder.ZERO_FIELD_BYTES
            + offsetDeltaBytes
            + (keyEnd - keyOffset)
            + valueLengthBytes
            + valueBytes
            + headerBytes;
    if (length > MAX_RECORD_BYTES - BatchBuilder.USUAL_LENGTH_SIZE) {
      texts.truncateTo(keyOffset - Long.BYTES);
      return false;
    }

    byte[] bytes = texts.getArray();
    int lengthBytes = Varints.getVarintSize(length);
    int fixedBytes = lengthBytes + BatchBuilder.ZERO_FIELD_BYTES;
    long prefix =
        Varints.encodeVarint(length, lengthBytes)
            | (Varints.encodeVarint(offsetDelta, offsetDeltaBytes) << (fixedBytes * Byte.SIZE));
    int prefixBytes = fixedBytes + offsetDeltaBytes; // At most 8, for a batch of up to 8 MiB.
    LittleEndian.putLong(
        bytes, keyOffset - Long.BYTES, prefix << ((Long.BYTES - prefixBytes) * Byte.SIZE));
    long valueLength = Varints.encodeVarint(valueBytes, valueLengthBytes);
    bytes[keyEnd] = (byte) valueLength;
    bytes[keyEnd + 1] = (byte) (valueLength >>> Byte.SIZE);

    int headOffset = keyOffset - prefixBytes;
    int headEnd = keyEnd + valueLengthBytes;
    uncompressedBytes += lengthBytes + length;
    int valueOffset = uncompressedBytes - headerBytes - valueBytes;
    if (recordCount == 0) {
      writeFirstRecord(headOffset, headEnd);
    } else {
      if (recordCount == 1) {
        // The block's first literals are all of the first record and the head of the second.
        int copyOffset = repeatText(firstOffset, firstBytes);
        repeatText(headOffset, headEnd - headOffset);
        headOffset = copyOffset;
        headEnd = texts.getLength();
      } else {
        // The last match's source continues with the previous record's length.
        int repeatedBytes = length == previousLength ? fixedBytes : 0;
        block.extendMatch(repeatedBytes);
        headOffset += repeatedBytes;
      }
      block.addSequence(
          headOffset, headEnd - headOffset, valueOffset - delimiterOffsets[0], delimiterLengths[0]);
      addValueSequences(isChanged, valueOffset, valueOffset - valueLengthBytes);
    }
    previousLength = length;
    recordCount++;
    return true;
  }

  /** Returns the size of the record's value. */
  private int formatValues(ColumnValues row, boolean[] isChanged, int keyOffset, int keyEnd) {
    int valueBytes = delimiterBytes;
    for (int index = 0; index < textLengths.length; index++) {
      if (index == keyIndex) {
        textOffsets[index] = keyOffset + 1; // The length of an integer's text takes one byte.
        textLengths[index] = keyEnd - keyOffset - 1;
      } else if (isChanged[index] || recordCount == 0) {
        int offset = texts.getLength();
        if (isInteger[index]) JsonRowEncoder.writeLong(row.numbers[index], texts);
        else values.writeValue(index, row, texts);
        textOffsets[index] = offset;
        textLengths[index] = texts.getLength() - offset;
      }
      valueBytes += textLengths[index];
    }
    return valueBytes;
  }

  private void writeFirstRecord(int headOffset, int headEnd) {
    firstOffset = repeatText(headOffset, headEnd - headOffset);
    for (int index = 0; index < delimiters.length; index++) {
      delimiterOffsets[index] = texts.getLength() - firstOffset;
      texts.writeBytes(delimiters[index], 0, delimiters[index].length);
      if (index < textLengths.length) repeatText(textOffsets[index], textLengths[index]);
    }
    firstBytes = texts.getLength() - firstOffset;
  }

  /** Appends a range of {@link #texts} to it, and returns the copy's offset. */
  private int repeatText(int offset, int count) {
    texts.writeBytes(texts.getArray(), offset, count);
    return texts.getLength() - count;
  }

  /** Each delimiter has at least {@link Lz4BlockWriter#MIN_MATCH_BYTES}, as in {@code ,"":}. */
  private void addValueSequences(boolean[] isChanged, int valueOffset, int keyEnd) {
    int offset = valueOffset;
    delimiterOffsets[0] = offset;
    for (int index = 0; index < textLengths.length; index++) {
      int textLength = textLengths[index];
      int delimiterLength = delimiterLengths[index + 1];
      offset += delimiterLengths[index] + textLength;
      if (isChanged[index]) {
        if (index == keyIndex && textLength >= Lz4BlockWriter.MIN_MATCH_BYTES) {
          block.addSequence(0, 0, offset - keyEnd, textLength);
          textLength = 0;
        }
        int distance = offset - delimiterOffsets[index + 1];
        block.addSequence(textOffsets[index], textLength, distance, delimiterLength);
      } else {
        block.extendMatch(textLength + delimiterLength);
      }
      delimiterOffsets[index + 1] = offset;
    }
  }

  /**
   * Appends the block, if it has a record, to {@code builder}, and begins the next. Returns the
   * block's compressed size.
   */
  int finishBlock(BatchBuilder builder) {
    if (recordCount == 0) return 0;
    int lastOffset = firstOffset;
    if (recordCount > 1) {
      // The headers are longer than the 12 bytes that must follow the start of the last match.
      byte[] end = delimiters[textLengths.length];
      block.extendMatch(-Lz4BlockWriter.LAST_LITERAL_BYTES);
      lastOffset = texts.getLength();
      texts.writeBytes(
          end, end.length - Lz4BlockWriter.LAST_LITERAL_BYTES, Lz4BlockWriter.LAST_LITERAL_BYTES);
    }
    int blockBytes = block.finishBlock(texts, lastOffset);
    texts.truncateTo(0);
    builder.appendLz4Block(block.getArray(), blockBytes, uncompressedBytes, recordCount);
    recordCount = 0;
    uncompressedBytes = 0;
    return blockBytes;
  }
}
