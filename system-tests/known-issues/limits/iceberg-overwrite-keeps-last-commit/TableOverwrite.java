import dev.weir.iceberg.IcebergCatalog;
import dev.weir.iceberg.IcebergLocation;
import java.nio.file.*;
import java.util.*;
import org.apache.iceberg.*;
import org.apache.iceberg.expressions.Expressions;

/** Overwrites the table "rows" of the output in the first argument with the rows of its "first" or "last" commit. Prints the count of lost rows. */
public class TableOverwrite {
  public static void main(String[] arguments) throws Exception {
    Table table = new IcebergCatalog(IcebergLocation.parseLocation(arguments[0], Path::of)).findTable("rows").orElseThrow();
    List<DataFile> files = new ArrayList<>();
    table.newScan().includeColumnStats().planFiles().forEach(task -> files.add(task.file().copy()));
    LongSummaryStatistics numbers = files.stream().mapToLong(DataFile::dataSequenceNumber).summaryStatistics();
    long keptNumber = arguments[1].equals("first") ? numbers.getMin() : numbers.getMax();
    OverwriteFiles overwrite = table.newOverwrite().overwriteByRowFilter(Expressions.alwaysTrue());
    long lostCount = 0;
    for (DataFile file : files) {
      if (file.dataSequenceNumber() != keptNumber) {
        lostCount += file.recordCount();
        continue;
      }
      String location = table.location() + "/data/" + UUID.randomUUID() + ".parquet";
      try (var input = table.io().newInputFile(file.location()).newStream(); var output = table.io().newOutputFile(location).create()) {
        input.transferTo(output);
      }
      overwrite.addFile(DataFiles.builder(table.spec()).copy(file).withPath(location).build());
    }
    overwrite.commit();
    System.out.println(lostCount);
    System.exit(0);
  }
}
