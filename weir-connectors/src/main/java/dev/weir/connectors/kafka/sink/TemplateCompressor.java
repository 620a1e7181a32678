package dev.weir.connectors.kafka.sink;

import dev.weir.api.codec.ByteArrayOutput;
import java.util.Arrays;

/**
 * Builds chunks from records of the form {@code field 0, constant 0, field 1, constant 1, ...},
 * whose constants are the same in every record. It neither assembles the records nor searches for
 * matches: each constant becomes an LZ4 match in the previous record, which extends over as much of
 * what follows as is equal. See journal/kafka-writer.md for the gain over the LZ4 library.
 *
 * <p>Invariant: a block of several records has at most 64 KiB, so every match distance fits. The
 * first record of a block has no matches, and a block of one record is left to the library.
 */
final class TemplateCompressor {
  private final byte[][] constants;
  private final int constantByteCount;

  /** For each constant, its uncompressed offset in the block in the previous record. */
  private final int[] constantOffsets;

  private final Lz4BlockWriter block = new Lz4BlockWriter();
  private final ByteArrayOutput firstRecord = new ByteArrayOutput(256);
  private final ByteArrayOutput completedBlocks = new ByteArrayOutput(0);
  private RecordFields fields;
  private RecordFields previousFields;
  private int recordCount;
  private int completedByteCount;
  private int blockByteCount;

  // The last match, which is written once its length is known.
  private int matchDistance;
  private int matchLength;

  /** Each constant has at least 4 bytes, and the last one at least 12, as LZ4 requires. */
  TemplateCompressor(byte[][] constants) {
    this.constants = constants;
    constantByteCount = Arrays.stream(constants).mapToInt(constant -> constant.length).sum();
    constantOffsets = new int[constants.length];
    fields = new RecordFields(constants.length);
    previousFields = new RecordFields(constants.length);
  }

  int getConstantByteCount() {
    return constantByteCount;
  }

  int getRecordCount() {
    return recordCount;
  }

  /** Returns the uncompressed size of the records since the last chunk. */
  int getByteCount() {
    return completedByteCount + blockByteCount;
  }

  /** Returns empty fields, all of which the caller fills before {@link #endRecord}. */
  RecordFields beginRecord() {
    fields.bytes.truncateTo(0);
    return fields;
  }

  void endRecord() {
    int recordSize = fields.bytes.getLength() + constantByteCount;
    fields.bytes.reserveBytes(RecordFields.PADDING_BYTES);
    if (blockByteCount > 0 && blockByteCount + recordSize > ChunkFormat.MAX_BLOCK_BYTES)
      finishBlock();
    if (blockByteCount == 0) {
      assembleFirstRecord();
    } else {
      compressRecord();
    }
    blockByteCount += recordSize;
    recordCount++;
    RecordFields reusedFields = previousFields;
    previousFields = fields;
    fields = reusedFields;
  }

  /** Returns the records, of which there is at least one, and starts a new chunk. */
  byte[] finishChunk() {
    finishBlock();
    byte[] chunk = ChunkFormat.finishChunk(completedBlocks, recordCount, completedByteCount);
    completedBlocks.truncateTo(0);
    recordCount = 0;
    completedByteCount = 0;
    return chunk;
  }

  private void assembleFirstRecord() {
    for (int index = 0; index < constants.length; index++) {
      firstRecord.writeBytes(fields.bytes.getArray(), fields.offsets[index], fields.lengths[index]);
      constantOffsets[index] = firstRecord.getLength();
      firstRecord.writeBytes(constants[index], 0, constants[index].length);
    }
  }

  private void compressRecord() {
    byte[] fieldBytes = fields.bytes.getArray();
    int offset = blockByteCount;
    for (int index = 0; index < constants.length; index++) {
      int fieldLength = fields.lengths[index];
      // Field 0 starts with the length and offset of the record, which rarely repeat.
      int commonCount = index == 0 ? 0 : fields.countCommonBytes(index, previousFields);
      offset += fieldLength;
      int distance = offset - constantOffsets[index];
      if (index > 0 && commonCount == fieldLength && distance == matchDistance) {
        matchLength += fieldLength + constants[index].length;
      } else {
        matchLength += commonCount;
        beginSequence(fieldBytes, fields.offsets[index] + commonCount, fieldLength - commonCount);
        matchDistance = distance;
        matchLength = constants[index].length;
      }
      constantOffsets[index] = offset;
      offset += constants[index].length;
    }
  }

  /** Writes what is pending, which is the first record or a match, and then literals. */
  private void beginSequence(byte[] literals, int offset, int count) {
    if (firstRecord.getLength() == 0) {
      block.writeMatch(matchDistance, matchLength);
      block.writeLiterals(literals, offset, count);
    } else {
      firstRecord.writeBytes(literals, offset, count);
      int literalCount = firstRecord.reserveBytes(RecordFields.PADDING_BYTES);
      block.writeLiterals(firstRecord.getArray(), 0, literalCount);
      firstRecord.truncateTo(0);
    }
  }

  private void finishBlock() {
    if (firstRecord.getLength() == 0) {
      byte[] lastConstant = constants[constants.length - 1];
      int count = Lz4BlockWriter.MIN_FINAL_LITERAL_COUNT;
      matchLength -= count;
      beginSequence(
          Arrays.copyOfRange(
              lastConstant,
              lastConstant.length - count,
              lastConstant.length + RecordFields.PADDING_BYTES),
          0,
          count);
      block.finishBlock(blockByteCount, completedBlocks);
    } else {
      ChunkFormat.appendBlocks(firstRecord, completedBlocks);
      firstRecord.truncateTo(0);
    }
    completedByteCount += blockByteCount;
    blockByteCount = 0;
  }
}
