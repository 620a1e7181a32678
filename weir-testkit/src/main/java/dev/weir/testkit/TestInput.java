package dev.weir.testkit;

import dev.weir.testkit.simulation.LogEntry;
import java.util.ArrayList;
import java.util.List;

/** Bounded in-memory input: decoded records in partitions. Offsets count from 0. */
public final class TestInput<T> {
  private final List<List<LogEntry<T>>> partitions = new ArrayList<>();

  /** Creates an input of {@code partitionCount} empty partitions. */
  public TestInput(int partitionCount) {
    if (partitionCount < 1) {
      throw new IllegalArgumentException("partitionCount=%d is below 1".formatted(partitionCount));
    }
    while (partitions.size() < partitionCount) partitions.add(new ArrayList<>());
  }

  /** Returns an input of one partition. */
  public static <T> TestInput<T> fromRecords(List<? extends T> records) {
    return new TestInput<T>(1).addRecords(0, records);
  }

  /** Appends a record. The job may read it several times, so it must not change it. */
  public TestInput<T> addRecord(int partition, T record) {
    partitions.get(partition).add(new LogEntry.Valid<>(record));
    return this;
  }

  public TestInput<T> addRecords(int partition, List<? extends T> records) {
    records.forEach(record -> addRecord(partition, record));
    return this;
  }

  /** Appends a record that cannot be decoded; {@code detail} is the cause that the job sees. */
  public TestInput<T> addInvalidRecord(int partition, String detail) {
    partitions.get(partition).add(new LogEntry.Invalid<>(detail));
    return this;
  }

  List<List<LogEntry<T>>> getPartitions() {
    return partitions;
  }
}
