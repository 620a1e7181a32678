package dev.weir.connectors.kafka.sink.chunk;

import dev.weir.api.codec.ByteArrayOutput;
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

  /** The current record's key field, followed by its changed values. */
  private final ByteArrayOutput texts = new ByteArrayOutput(64);

  /** The current record up to its value. The second record's follows all of the first record. */
  private final ByteArrayOutput head = new ByteArrayOutput(64);

  private final int[] textOffsets;
  private final int[] textLengths;

  /** Where the previous record's delimiters are in the uncompressed block. */
  private final int[] delimiterOffsets;

  private int recordCount;
  private int uncompressedBytes;
  private int previousLength;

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
    texts.truncateTo(0);
    records.writeKey(row, texts);
    int keyBytes = texts.getLength();
    int valueBytes = formatValues(row, isChanged, keyBytes);
    int valueLengthBytes = Varints.getVarintSize(valueBytes);
    int length =
        BatchBuilder.ZERO_FIELD_BYTES
            + Varints.getVarintSize(offsetDelta)
            + keyBytes
            + valueLengthBytes
            + valueBytes
            + headerBytes;
    if (length > MAX_RECORD_BYTES - BatchBuilder.USUAL_LENGTH_SIZE) return false;

    if (recordCount != 1) head.truncateTo(0);
    Varints.writeVarint(length, head);
    BatchBuilder.writeZeroFields(head);
    // From the second record on, the open match's source continues with the previous length.
    int repeatedBytes = recordCount > 1 && length == previousLength ? head.getLength() : 0;
    block.extendMatch(repeatedBytes);
    previousLength = length;
    Varints.writeVarint(offsetDelta, head);
    head.writeBytes(texts.getArray(), 0, keyBytes);
    Varints.writeVarint(valueBytes, head);
    uncompressedBytes += Varints.getVarintSize(length) + length;
    int valueOffset = uncompressedBytes - headerBytes - valueBytes;
    if (recordCount++ == 0) {
      writeFirstValue();
    } else {
      writeSequences(isChanged, repeatedBytes, valueOffset, valueOffset - valueLengthBytes);
    }
    return true;
  }

  /** Returns the size of the record's value. */
  private int formatValues(ColumnValues row, boolean[] isChanged, int keyBytes) {
    int valueBytes = delimiterBytes;
    for (int index = 0; index < textLengths.length; index++) {
      if (index == keyIndex) {
        textOffsets[index] = 1; // The length of an integer's text takes one byte.
        textLengths[index] = keyBytes - 1;
      } else if (isChanged[index] || recordCount == 0) {
        textOffsets[index] = texts.getLength();
        values.writeValue(index, row, texts);
        textLengths[index] = texts.getLength() - textOffsets[index];
      }
      valueBytes += textLengths[index];
    }
    return valueBytes;
  }

  private void writeFirstValue() {
    for (int index = 0; index < delimiters.length; index++) {
      delimiterOffsets[index] = head.getLength();
      head.writeBytes(delimiters[index], 0, delimiters[index].length);
      if (index < textLengths.length)
        head.writeBytes(texts.getArray(), textOffsets[index], textLengths[index]);
    }
  }

  /** Each delimiter has at least {@link Lz4BlockWriter#MIN_MATCH_BYTES}, as in {@code ,"":}. */
  private void writeSequences(boolean[] isChanged, int headOffset, int valueOffset, int keyEnd) {
    int headBytes = head.getLength() - headOffset;
    byte[] literals = addSpareWord(texts);
    int offset = valueOffset;
    block.writeSequence(
        addSpareWord(head),
        headOffset,
        headBytes,
        offset - delimiterOffsets[0],
        delimiterLengths[0]);
    delimiterOffsets[0] = offset;
    for (int index = 0; index < textLengths.length; index++) {
      int textLength = textLengths[index];
      int delimiterLength = delimiterLengths[index + 1];
      offset += delimiterLengths[index] + textLength;
      if (isChanged[index]) {
        if (index == keyIndex && textLength >= Lz4BlockWriter.MIN_MATCH_BYTES) {
          block.writeSequence(literals, 0, 0, offset - keyEnd, textLength);
          textLength = 0;
        }
        int distance = offset - delimiterOffsets[index + 1];
        block.writeSequence(literals, textOffsets[index], textLength, distance, delimiterLength);
      } else {
        block.extendMatch(textLength + delimiterLength);
      }
      delimiterOffsets[index + 1] = offset;
    }
  }

  private static byte[] addSpareWord(ByteArrayOutput output) {
    output.reserveBytes(Long.BYTES);
    return output.getArray();
  }

  /**
   * Appends the block, if it has a record, to {@code builder}, and begins the next. Returns the
   * block's compressed size.
   */
  int finishBlock(BatchBuilder builder) {
    if (recordCount == 0) return 0;
    if (recordCount > 1) {
      // The headers are longer than the 12 bytes that must follow the start of the last match.
      byte[] end = delimiters[textLengths.length];
      block.extendMatch(-Lz4BlockWriter.LAST_LITERAL_BYTES);
      head.truncateTo(0);
      head.writeBytes(
          end, end.length - Lz4BlockWriter.LAST_LITERAL_BYTES, Lz4BlockWriter.LAST_LITERAL_BYTES);
    }
    int literalBytes = head.getLength();
    int blockBytes = block.finishBlock(addSpareWord(head), 0, literalBytes);
    builder.appendLz4Block(block.getArray(), blockBytes, uncompressedBytes, recordCount);
    recordCount = 0;
    uncompressedBytes = 0;
    return blockBytes;
  }
}
