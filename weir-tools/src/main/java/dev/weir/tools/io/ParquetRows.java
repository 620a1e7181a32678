package dev.weir.tools.io;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.row.StructAccessor;
import java.io.IOException;
import java.util.function.Consumer;

/** Reads Parquet files with Hardwood, which shares no code with the library that wrote them. */
final class ParquetRows {
  private ParquetRows() {}

  /** Passes each row to {@code action}, which must not keep it. */
  static void scanRows(InputFile file, Consumer<StructAccessor> action) throws IOException {
    try (HardwoodContext context = HardwoodContext.create(1);
        ParquetFileReader reader = ParquetFileReader.open(file, context);
        RowReader rows = reader.rowReader()) {
      while (rows.hasNext()) {
        rows.next();
        action.accept(rows);
      }
    }
  }
}
