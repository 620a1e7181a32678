package dev.weir.runtime.imports;

import com.github.luben.zstd.ZstdCompressCtx;
import dev.weir.api.ConfigurationException;
import dev.weir.api.ImportInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.internal.EmptyRows;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.imports.ImportObjects.PartitionRows;
import dev.weir.runtime.imports.ImportObjects.Spill;
import dev.weir.state.KeyGroups;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Reads one partition, and stores its rows divided by key range. */
final class RowPartitioner<T extends Record> implements RecordConsumer<T> {
  private static final int RECORDS_PER_READ = 1024;
  private static final int MAX_BLOCK_BYTES = 64 << 10;
  private static final int COMPRESSION_LEVEL = 1;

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
  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL);
  private final SegmentWriter[] segments;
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
    segments = new SegmentWriter[rangeCount];
    int blockBytes = Math.min(MAX_BLOCK_BYTES, bufferBytes / 2 / rangeCount);
    ByteArrayOutput frame = new ByteArrayOutput(0);
    Arrays.setAll(segments, _ -> new SegmentWriter(compressor, frame, blockBytes));
  }

  PartitionRows partitionRows(String digest, int inputIndex)
      throws IOException, InterruptedException {
    Semaphore notifications = new Semaphore(0);
    try (compressor;
        SourceReader<T> reader = source.openReader(List.of(start), notifications::release)) {
      ReadStatus status;
      do {
        if (Thread.interrupted()) throw new InterruptedException();
        status = reader.readRecords(start.partition(), RECORDS_PER_READ, this);
        if (bufferedBytes >= bufferBytes) storeSpill();
        if (status == ReadStatus.FETCHING || status == ReadStatus.CAUGHT_UP)
          notifications.acquire();
      } while (status != ReadStatus.FINISHED);
      storeSpill();
    }
    if (rowCount == 0 && source.isBlank(start))
      throw new RequestException(
          RequestException.Reason.REFUSED,
          "%s is empty, as after a failed export. Export it again, or remove it if it has no rows."
              .formatted(source.describePartition(start)));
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
      long time = input.timeSelector().applyAsLong(row);
      encodedRow.truncateTo(0);
      rowCodec.writeValue(row, encodedRow);
      bufferedBytes += segments[range].addRow(offset, time, encodedRow);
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
    if (detail.equals(EmptyRows.INVALID_DETAIL)) return true;
    throw createRowFailure(offset, detail, null);
  }

  private InvalidRowException createRowFailure(
      long offset, String detail, @Nullable Throwable cause) {
    return new InvalidRowException(
        source, start, source.describePartition(start), offset, detail, cause);
  }

  private void storeSpill() throws IOException {
    spill.truncateTo(0);
    int[] lengths =
        Arrays.stream(segments).mapToInt(segment -> segment.moveSegment(spill)).toArray();
    bufferedBytes = 0;
    if (spill.getLength() == 0) return;
    var names = ImportObjects.createNames(ImportObjects.WORK_PREFIX + "rows/spill");
    String objectName = objects.uploadObject(names, spill.getArray(), spill.getLength());
    spills.add(new Spill(objectName, lengths, /* isCompressed= */ true));
  }
}
