package dev.weir.runtime.imports;

import dev.weir.api.ConfigurationException;
import dev.weir.api.ImportInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.codec.LittleEndian;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.runtime.imports.ImportObjects.PartitionRows;
import dev.weir.runtime.imports.ImportObjects.Spill;
import dev.weir.state.KeyGroups;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.table.Checksums;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Reads one partition, and stores its rows divided by key range. In a segment, each row follows
 * three numbers: the differences to the previous row's offset and time, and its length.
 */
final class RowPartitioner<T extends Record> implements RecordConsumer<T> {
  private static final int RECORDS_PER_READ = 1024;

  private final ImportInput<T> input;
  private final Source<T> source;
  private final PartitionPosition start;
  private final Codec<T> rowCodec;
  private final Codec<Object> keyCodec;
  private final ObjectStore objects;
  private final int bufferBytes;
  private final ByteArrayOutput key = new ByteArrayOutput(64);
  private final ByteArrayOutput encodedRow = new ByteArrayOutput(256);
  private final ByteArrayOutput spill = new ByteArrayOutput(0);
  private final ByteArrayOutput[] segments;
  private final long[] previousOffsets;
  private final long[] previousTimes;
  private final List<Spill> spills = new ArrayList<>();
  private int bufferedBytes;
  private long rowCount;

  RowPartitioner(
      ImportPlan.Input<T> input,
      Source<T> source,
      PartitionPosition start,
      int rangeCount,
      ObjectStore objects,
      int bufferBytes) {
    this.input = input.definition();
    this.source = source;
    this.start = start;
    this.objects = objects;
    this.bufferBytes = bufferBytes;
    rowCodec = Codecs.forCompactRecord(this.input.rowType());
    keyCodec = input.target().getKeyCodec();
    segments = new ByteArrayOutput[rangeCount];
    Arrays.setAll(segments, _ -> new ByteArrayOutput(0));
    previousOffsets = new long[segments.length];
    previousTimes = new long[segments.length];
  }

  PartitionRows partitionRows(String digest, int inputIndex)
      throws IOException, InterruptedException {
    Semaphore notifications = new Semaphore(0);
    try (SourceReader<T> reader = source.openReader(List.of(start), notifications::release)) {
      ReadStatus status;
      do {
        if (Thread.interrupted()) throw new InterruptedException();
        status = reader.readRecords(start.partition(), RECORDS_PER_READ, this);
        if (bufferedBytes >= bufferBytes) storeSpill();
        if (status == ReadStatus.FETCHING || status == ReadStatus.CAUGHT_UP)
          notifications.acquire();
      } while (status != ReadStatus.FINISHED);
    }
    if (bufferedBytes > 0) storeSpill();
    return new PartitionRows(
        digest, inputIndex, start, source.describePartition(start), rowCount, spills);
  }

  @Override
  public boolean acceptRecord(long offset, T row) {
    try {
      key.truncateTo(0);
      int keyLength = ImportPlan.appendKey(input, keyCodec, row, key);
      int range =
          KeyGroups.getOwnerIndex(KeyGroups.hashKey(key.getArray(), 0, keyLength), segments.length);
      ByteArrayOutput segment = segments[range];
      int previousLength = segment.getLength();
      segment.writeSignedVarLong(offset - previousOffsets[range]);
      long time = input.timeSelector().applyAsLong(row);
      segment.writeSignedVarLong(time - previousTimes[range]);
      encodedRow.truncateTo(0);
      rowCodec.writeValue(row, encodedRow);
      segment.writeSignedVarLong(encodedRow.getLength());
      segment.writeBytes(encodedRow.getArray(), 0, encodedRow.getLength());
      previousTimes[range] = time;
      previousOffsets[range] = offset;
      bufferedBytes += segment.getLength() - previousLength;
      rowCount++;
      return true;
    } catch (ConfigurationException failure) {
      throw failure;
    } catch (RuntimeException failure) {
      throw createRowFailure(offset, InvalidRowException.describeFailure(failure), failure);
    }
  }

  @Override
  public boolean acceptInvalidRecord(long offset, String detail) {
    throw createRowFailure(offset, detail, null);
  }

  private InvalidRowException createRowFailure(
      long offset, String detail, @Nullable Throwable cause) {
    return new InvalidRowException(
        source, start, source.describePartition(start), offset, detail, cause);
  }

  private void storeSpill() throws IOException {
    spill.truncateTo(0);
    spill.reserveBytes(bufferedBytes + segments.length * Integer.BYTES);
    byte[] content = spill.getArray();
    int[] lengths = new int[segments.length];
    int contentLength = 0;
    for (int range = 0; range < segments.length; range++) {
      int rowBytes = segments[range].getLength();
      if (rowBytes == 0) continue;
      System.arraycopy(segments[range].getArray(), 0, content, contentLength, rowBytes);
      LittleEndian.putInt(
          content,
          contentLength + rowBytes,
          Checksums.computeChecksum(content, contentLength, rowBytes));
      lengths[range] = rowBytes + Integer.BYTES;
      contentLength += lengths[range];
      // Each segment may be the largest of some spill, so only one of a usual size is reused.
      if (rowBytes > 2L * bufferBytes / segments.length) segments[range] = new ByteArrayOutput(0);
      else segments[range].truncateTo(0);
    }
    Arrays.fill(previousOffsets, 0);
    Arrays.fill(previousTimes, 0);
    bufferedBytes = 0;
    var names = ImportObjects.createNames(ImportObjects.WORK_PREFIX + "rows/spill");
    spills.add(new Spill(objects.uploadObject(names, content, contentLength), lengths));
  }
}
