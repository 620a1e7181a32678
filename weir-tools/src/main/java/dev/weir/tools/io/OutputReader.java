package dev.weir.tools.io;

import dev.weir.api.ConfigurationException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** The job's published output. Several threads may scan it at once. */
public interface OutputReader {
  /** A sequence of rows that can be read independently, such as a file or a topic partition. */
  @FunctionalInterface
  interface Split {
    /** Passes each row and its checkpoint to {@code action}, in the order of the output. */
    void scanRows(ObjLongConsumer<Row> action) throws IOException;

    /** Is like {@link #scanRows}, but may end at the first row after {@code lastCheckpoint}. */
    default void scanRowsUpTo(long lastCheckpoint, ObjLongConsumer<Row> action) throws IOException {
      scanRows(action);
    }
  }

  /** Reads the commit records as they become visible. */
  interface CommitFollower extends AutoCloseable {
    /** Returns at once the commit records that are new since the last call. */
    List<Commit> pollCommits() throws IOException;

    @Override
    default void close() {}
  }

  static OutputReader openOutput(String location, @Nullable Path kafkaConfigFile)
      throws IOException {
    if (KafkaLocation.isKafkaLocation(location))
      return new KafkaOutput(
          KafkaLocation.parseLocation(location, kafkaConfigFile),
          !location.matches(".*([?&.]format=confluent|\\.topic=).*"));
    if (location.startsWith("postgresql://")) return new PostgresOutput(location);
    if (location.startsWith("iceberg://")) return new IcebergOutput(location);
    if (location.startsWith("parquet://"))
      return new DirectoryOutput(Path.of(location.substring("parquet://".length())));
    if (location.contains("://"))
      throw new ConfigurationException(
          "--output must be a directory, or start with kafka://, postgresql://, iceberg:// or parquet://");
    return new DirectoryOutput(Path.of(location));
  }

  /** Returns the visible commit records in the order of their publication. */
  List<Commit> readCommits() throws IOException;

  /**
   * Returns splits that hold at least the rows of {@code commits}, in the same order at each call.
   */
  default List<Split> listSplits(List<Commit> commits) throws IOException {
    return listSplits(commits, EnumSet.allOf(RowStream.class));
  }

  /** Is like {@link #listSplits(List)} for some streams, which the output need not have. */
  List<Split> listSplits(List<Commit> commits, Set<RowStream> streams) throws IOException;

  /** Returns whether a billing row replaces the earlier ones of its key. */
  default boolean keepsOnlyLatestBilling() {
    return false;
  }

  /** Returns whether a split has its rows in the order of their publication. */
  default boolean hasRowOrder() {
    return true;
  }

  default CommitFollower followCommits() {
    return new CommitFollower() {
      private int commitCount;

      @Override
      public List<Commit> pollCommits() throws IOException {
        List<Commit> commits = readCommits();
        List<Commit> newCommits = commits.subList(commitCount, commits.size());
        commitCount = commits.size();
        return newCommits;
      }
    };
  }
}
