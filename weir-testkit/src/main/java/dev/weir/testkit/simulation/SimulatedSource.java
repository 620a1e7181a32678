package dev.weir.testkit.simulation;

import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A replayable partitioned log. The content of a partition is fixed when it is added, and becomes
 * readable over time: as live appends if the source is unbounded, and as slow fetches otherwise.
 */
public final class SimulatedSource<T> implements Source<T> {
  private static final long RETRY_NANOS = 500_000_000;

  private final EventLoop loop;
  private final RemoteService service;
  private final boolean isBounded;
  private final List<Partition> partitions = new ArrayList<>();
  private boolean reportsCaughtUp;

  SimulatedSource(EventLoop loop, RemoteService service, boolean isBounded) {
    this.loop = loop;
    this.service = service;
    this.isBounded = isBounded;
    reportsCaughtUp = !isBounded;
  }

  /** Makes a bounded source report {@link ReadStatus#CAUGHT_UP} between bursts, like a live one. */
  public void enableCaughtUpStatus() {
    reportsCaughtUp = true;
  }

  /** Adds a partition whose entries become readable in about {@code burstCount} bursts. */
  public void addPartition(List<LogEntry<T>> entries, long durationNanos, int burstCount) {
    Partition partition = new Partition(entries);
    partitions.add(partition);
    for (int burst = 1; burst <= burstCount; burst++) {
      int endOffset = (int) ((long) entries.size() * burst / burstCount);
      long delayNanos =
          (long) (durationNanos * (burst - loop.getRandom().nextDouble(0.5)) / burstCount);
      loop.scheduleAction(delayNanos, () -> partition.exposeEntries(endOffset));
    }
  }

  public int getPartitionCount() {
    return partitions.size();
  }

  /** Returns all entries of {@code partition}, readable or not. The index is the offset. */
  public List<LogEntry<T>> getEntries(int partition) {
    return partitions.get(partition).entries;
  }

  public long getReadableEndOffset(int partition) {
    return partitions.get(partition).readableEndOffset;
  }

  @Override
  public String describeLocation() {
    return "the simulated input";
  }

  @Override
  public boolean isBounded() {
    return isBounded;
  }

  @Override
  public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions)
      throws IOException {
    int partitionCount = service.callServer("discover", "partitions", partitions::size);
    List<PartitionPosition> positions = new ArrayList<>(savedPositions);
    while (positions.size() < partitionCount) {
      positions.add(new PartitionPosition(positions.size(), 0, false, ""));
    }
    return positions;
  }

  @Override
  public Optional<Map<Integer, Long>> fetchEndOffsets(List<PartitionPosition> savedPositions)
      throws IOException {
    return service.callServer(
        "list",
        "end offsets",
        () -> {
          Map<Integer, Long> endOffsets = new TreeMap<>();
          for (PartitionPosition saved : savedPositions)
            endOffsets.put(saved.partition(), getReadableEndOffset(saved.partition()));
          return Optional.of(endOffsets);
        });
  }

  @Override
  public SourceReader<T> openReader(List<PartitionPosition> positions, Runnable dataListener)
      throws IOException {
    service.callServer("open", positions, () -> true);
    return new Reader(positions, dataListener);
  }

  private final class Partition {
    private final List<LogEntry<T>> entries;
    private final List<Cursor> waitingCursors = new ArrayList<>();
    private int readableEndOffset;

    Partition(List<LogEntry<T>> entries) {
      this.entries = entries;
    }

    void exposeEntries(int endOffset) {
      if (endOffset <= readableEndOffset) return;
      readableEndOffset = endOffset;
      waitingCursors.forEach(Cursor::startFetch);
      waitingCursors.clear();
    }
  }

  /** One reader's position in one partition. */
  private final class Cursor {
    private final Reader reader;
    private final Partition partition;
    private int offset;
    private int fetchedEndOffset;
    private boolean isFetchPending;
    private boolean isFinished;

    Cursor(Reader reader, PartitionPosition position) {
      this.reader = reader;
      partition = partitions.get(position.partition());
      offset = Math.toIntExact(position.offset());
      fetchedEndOffset = offset;
    }

    ReadStatus readRecords(int maxRecordCount, RecordConsumer<T> consumer) {
      for (int count = 0; offset < fetchedEndOffset; count++, offset++) {
        if (count == maxRecordCount || !passEntry(consumer)) return ReadStatus.AVAILABLE;
      }
      if (isBounded && offset >= partition.entries.size()) {
        isFinished = true;
        return ReadStatus.FINISHED;
      }
      boolean hasBacklog = offset < partition.readableEndOffset;
      if (!isFetchPending) {
        isFetchPending = true;
        if (hasBacklog) startFetch();
        else partition.waitingCursors.add(this);
      }
      return hasBacklog || !reportsCaughtUp ? ReadStatus.FETCHING : ReadStatus.CAUGHT_UP;
    }

    private boolean passEntry(RecordConsumer<T> consumer) {
      return switch (partition.entries.get(offset)) {
        case LogEntry.Valid<T> valid -> consumer.acceptRecord(offset, valid.value());
        case LogEntry.Invalid<T> invalid -> consumer.acceptInvalidRecord(offset, invalid.detail());
        case LogEntry.Gap<T> _ -> true;
      };
    }

    void startFetch() {
      if (reader.isClosed) return;
      long outageNanos = Math.min(service.getRemainingOutageNanos(reader.process), RETRY_NANOS);
      loop.scheduleAction(
          reader.process,
          outageNanos + service.drawLatencyNanos(),
          outageNanos > 0 ? this::startFetch : this::completeFetch);
    }

    private void completeFetch() {
      if (reader.isClosed) return;
      isFetchPending = false;
      int endOffset = partition.readableEndOffset;
      // A fetch returns all of the backlog, or a part of it.
      if (offset < endOffset && loop.getRandom().drawChance(0.2)) {
        endOffset = loop.getRandom().nextInt(offset, endOffset) + 1;
      }
      fetchedEndOffset = endOffset;
      if (loop.getRandom().drawChance(0.1) && service.drawFault("reader failure")) {
        reader.hasFailed = true;
      }
      reader.dataListener.run();
    }
  }

  private final class Reader implements SourceReader<T> {
    private final SimulatedProcess process = loop.getCurrentProcess();
    private final Map<Integer, Cursor> cursors = new TreeMap<>();
    private final Runnable dataListener;
    private boolean hasFailed;
    private boolean isClosed;

    Reader(List<PartitionPosition> positions, Runnable dataListener) {
      this.dataListener = dataListener;
      for (PartitionPosition position : positions) {
        cursors.put(position.partition(), new Cursor(this, position));
      }
    }

    @Override
    public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<T> consumer)
        throws IOException {
      if (isClosed) loop.failSimulation(new AssertionError("A closed reader was read"));
      if (hasFailed) throw new IOException("Simulated failure of the reader");
      return getCursor(partition).readRecords(maxRecordCount, consumer);
    }

    @Override
    public PartitionPosition getPosition(int partition) {
      Cursor cursor = getCursor(partition);
      return new PartitionPosition(partition, cursor.offset, cursor.isFinished, "");
    }

    @Override
    public Optional<String> findOutage() {
      return service.getRemainingOutageNanos(process) > 0
          ? Optional.of("Cannot read the simulated input")
          : Optional.empty();
    }

    private Cursor getCursor(int partition) {
      return Objects.requireNonNull(cursors.get(partition), "The reader lacks the partition");
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }
}
