package dev.weir.iceberg;

import dev.weir.iceberg.CommitState.Publication;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.PropertyUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Removes what no reader or session needs. A failure only leaves garbage for a later run. */
final class TableMaintenance {
  private static final Logger LOG = LoggerFactory.getLogger(TableMaintenance.class);

  @FunctionalInterface
  private interface Task {
    void runTask(Table table) throws IOException;
  }

  private final IcebergCatalog catalog;

  TableMaintenance(IcebergCatalog catalog) {
    this.catalog = catalog;
  }

  void deleteFileLists(Publication completed) {
    for (Map.Entry<String, List<Integer>> shards : completed.shards().entrySet()) {
      runTask(
          shards.getKey(),
          "delete the file lists",
          table ->
              new TransactionFiles(table, completed.directory())
                  .deleteFileLists(shards.getValue()));
    }
  }

  /** A paused worker may write to an abandoned directory at any time, so this is repeated. */
  void deleteAbandonedFiles(Collection<String> tableNames, List<String> directories) {
    if (directories.isEmpty()) return;
    for (String name : tableNames) {
      runTask(
          name,
          "delete the files of failed attempts",
          table -> {
            for (String directory : directories)
              new TransactionFiles(table, directory).deleteAllFiles();
          });
    }
  }

  /** Applies each table's own retention properties. */
  void expireSnapshots(Collection<String> tableNames) {
    for (String name : tableNames) {
      runTask(
          name,
          "expire the snapshots",
          table -> {
            if (!name.equals(CommitTable.NAME)) TableCommits.markCurrentSnapshot(table);
            if (PropertyUtil.propertyAsBoolean(table.properties(), TableProperties.GC_ENABLED, true)
                && !table.expireSnapshots().apply().isEmpty())
              table.expireSnapshots().planWith(TableCommits.MANIFEST_POOL).commit();
          });
    }
  }

  private void runTask(String tableName, String description, Task task) {
    try {
      task.runTask(catalog.loadTable(tableName));
    } catch (IOException | RuntimeException failure) {
      LOG.warn(
          "Cannot {} of the table {} in {}: {}",
          description,
          tableName,
          catalog.getLocation().describeLocation(),
          failure.toString());
    }
  }
}
