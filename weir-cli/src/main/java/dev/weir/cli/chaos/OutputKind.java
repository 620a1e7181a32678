package dev.weir.cli.chaos;

import dev.weir.cli.chaos.check.DirectoryObserver;
import dev.weir.cli.chaos.check.IcebergObserver;
import dev.weir.cli.chaos.check.KafkaObserver;
import dev.weir.cli.chaos.check.OutputObserver;
import dev.weir.cli.chaos.check.PostgresObserver;
import dev.weir.cli.chaos.cluster.ChaosCluster;
import dev.weir.tools.io.RowStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;

/** The sinks to which the job can write. */
public enum OutputKind {
  KAFKA,
  DIRECTORY,
  POSTGRESQL,
  ICEBERG;

  /** The name of the disk that holds {@link #DIRECTORY} outputs. */
  static final String DISK_NAME = "output";

  /** Returns the {@code --output} of the job {@code jobName}. */
  public String getLocation(ChaosCluster cluster, String jobName) {
    return switch (this) {
      case KAFKA -> cluster.getServers().getKafkaLocation(jobName);
      case DIRECTORY -> cluster.getDiskDirectory(DISK_NAME).resolve(jobName).toString();
      case POSTGRESQL -> cluster.getServers().getPostgresLocation(jobName);
      case ICEBERG -> cluster.getServers().getIcebergLocation(jobName);
    };
  }

  boolean needsPostgres() {
    return this == POSTGRESQL || this == ICEBERG;
  }

  OutputObserver createObserver(ChaosCluster cluster, String jobName, Set<RowStream> streams)
      throws IOException {
    return switch (this) {
      case KAFKA -> new KafkaObserver(getLocation(cluster, jobName), streams);
      case DIRECTORY -> new DirectoryObserver(Path.of(getLocation(cluster, jobName)));
      case POSTGRESQL -> new PostgresObserver(cluster.getServers().getPostgres(), jobName, streams);
      case ICEBERG -> new IcebergObserver(getLocation(cluster, jobName));
    };
  }
}
