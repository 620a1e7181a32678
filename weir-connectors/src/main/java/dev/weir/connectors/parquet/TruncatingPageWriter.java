package dev.weir.connectors.parquet;

import java.io.IOException;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.BinaryStatistics;
import org.apache.parquet.column.statistics.SizeStatistics;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.statistics.geospatial.GeospatialStatistics;
import org.apache.parquet.internal.column.columnindex.BinaryTruncator;

/**
 * Truncates the bounds of each page of one column. The library would otherwise keep two whole
 * values of each page and row group on the heap.
 */
final class TruncatingPageWriter implements PageWriter {
  /** The library omits bounds of 4,096 bytes from the footer, so it has no truncated ones. */
  private static final int MAX_BOUND_BYTES = 4200;

  private final PageWriter target;
  private int boundBytes;

  TruncatingPageWriter(PageWriter target) {
    this.target = target;
  }

  /** Returns the size of the largest pair of bounds. */
  int getBoundBytes() {
    return boundBytes;
  }

  @Override
  public void writePage(
      BytesInput bytes,
      int valueCount,
      int rowCount,
      Statistics<?> statistics,
      SizeStatistics sizes,
      GeospatialStatistics geospatial,
      Encoding repetitions,
      Encoding definitions,
      Encoding values)
      throws IOException {
    if (statistics instanceof BinaryStatistics bounds && bounds.hasNonNullValue()) {
      BinaryTruncator truncator = BinaryTruncator.getTruncator(bounds.type());
      byte[] min = truncator.truncateMin(bounds.genericGetMin(), MAX_BOUND_BYTES).getBytes();
      byte[] max = truncator.truncateMax(bounds.genericGetMax(), MAX_BOUND_BYTES).getBytes();
      bounds.setMinMaxFromBytes(min, max);
      boundBytes = Math.max(boundBytes, min.length + max.length);
    }
    target.writePage(
        bytes,
        valueCount,
        rowCount,
        statistics,
        sizes,
        geospatial,
        repetitions,
        definitions,
        values);
  }

  @Override
  public void writePage(
      BytesInput bytes,
      int valueCount,
      int rowCount,
      Statistics<?> statistics,
      Encoding repetitions,
      Encoding definitions,
      Encoding values) {
    throw new UnsupportedOperationException("A page has no size statistics");
  }

  @Override
  @SuppressWarnings("deprecation")
  public void writePage(
      BytesInput bytes,
      int valueCount,
      Statistics<?> statistics,
      Encoding repetitions,
      Encoding definitions,
      Encoding values) {
    throw new UnsupportedOperationException("A page has no row count");
  }

  @Override
  public void writePageV2(
      int rowCount,
      int nullCount,
      int valueCount,
      BytesInput repetitions,
      BytesInput definitions,
      Encoding encoding,
      BytesInput values,
      Statistics<?> statistics) {
    throw new UnsupportedOperationException("A page has version 2, expected 1");
  }

  @Override
  public void writeDictionaryPage(DictionaryPage page) throws IOException {
    target.writeDictionaryPage(page);
  }

  @Override
  public long getMemSize() {
    return target.getMemSize();
  }

  @Override
  public long allocatedSize() {
    return target.allocatedSize();
  }

  @Override
  public String memUsageString(String prefix) {
    return target.memUsageString(prefix);
  }
}
