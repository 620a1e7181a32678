package dev.weir.runtime.imports;

import dev.weir.api.ConfigurationException;
import dev.weir.api.ImportInput;
import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.codec.LittleEndian;
import dev.weir.runtime.imports.ImportObjects.PartitionRows;
import dev.weir.runtime.imports.ImportObjects.RangeState;
import dev.weir.runtime.imports.ImportObjects.Spill;
import dev.weir.state.KeyGroups;
import dev.weir.state.KeyedStore;
import dev.weir.state.PendingSnapshot;
import dev.weir.state.StateBackend;
import dev.weir.state.StateHandle;
import dev.weir.state.StateSettings;
import dev.weir.state.StoreSpec;
import dev.weir.state.TieredStateBackend;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.store.ReadAhead;
import dev.weir.state.table.Checksums;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Builds the state of one key range of one function. The rows reach an ordinary store in time
 * order, so its tables are like those of a job that has run through that time.
 */
final class RangeBuilder {
  /** An input with its importer for this range. */
  private record Importer<T extends Record>(
      ImportInput<T> input, Codec<T> rowCodec, Consumer<T> action) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Segment(int partitionIndex, Spill spill, byte[] bytes) {}

  private record PendingRow<T>(Consumer<T> action, T row, int partitionIndex, long offset) {
    void importRow() {
      action.accept(row);
    }
  }

  private final ImportPlan plan;
  private final List<PartitionRows> partitions;
  private final String functionName;
  private final int range;
  private final ObjectStore objects;
  private final ImportResources resources;
  private final ImportPlan.Target target;
  private final List<PendingRow<?>> batch = new ArrayList<>();
  private final ByteArrayOutput keys = new ByteArrayOutput(64);
  private final int[] keyOffsets = new int[KeyedStore.MAX_PREFETCH_COUNT];
  private final int[] keyLengths = new int[KeyedStore.MAX_PREFETCH_COUNT];
  private long snapshotCount;
  private long rowCount;

  /** {@code partitions} are those of the function's inputs, in the order of their rows. */
  RangeBuilder(
      ImportPlan plan,
      List<PartitionRows> partitions,
      String functionName,
      int range,
      ObjectStore objects,
      ImportResources resources) {
    this.plan = plan;
    this.partitions = partitions;
    this.functionName = functionName;
    this.range = range;
    this.objects = objects;
    this.resources = resources;
    target = getInput(partitions.getFirst()).target();
  }

  /** Returns only after its last upload, so that no object appears after the import's cleanup. */
  RangeState buildRange() throws IOException {
    try (ExecutorService executor = Executors.newCachedThreadPool();
        TimeSorter sorter =
            new TimeSorter(resources.temporaryDirectory(), resources.getBufferBytes());
        StateBackend backend =
            new TieredStateBackend(
                new StateSettings(
                    /* cacheDirectory= */ null,
                    resources.threadMemoryBytes(),
                    /* diskBudgetBytes= */ 0,
                    /* timerHeapBytes= */ resources.threadMemoryBytes() / 32),
                executor);
        KeyedStore store = backend.openStore(createSpec())) {
      List<Importer<?>> importers = createImporters(store);
      sortRows(sorter, executor);
      store.advanceWatermark(plan.getWatermark(functionName));
      sorter.readRows((bytes, start, end) -> importRows(bytes, start, end, importers, store));
      importBatch(store);
      return new RangeState(storeSnapshot(store), rowCount);
    }
  }

  private StoreSpec createSpec() {
    return new StoreSpec(
        "import",
        objects,
        functionName + "-" + range,
        KeyGroups.getRange(range, plan.parallelism()),
        new ObjectNames.Namer(/* epoch= */ 0, UUID.randomUUID().toString()),
        /* firstCheckpoint= */ 1,
        List.of());
  }

  /** Returns the importer of each partition. */
  private List<Importer<?>> createImporters(KeyedStore store) {
    DeclaredStates states =
        new DeclaredStates(
            functionName,
            store,
            plan.getWatermark(functionName),
            plan.listOmittedTimeMaps(functionName, partitions));
    target.declarer().accept(states);
    Map<Integer, Importer<?>> importersByInput = new HashMap<>();
    List<Importer<?>> importers = new ArrayList<>();
    for (PartitionRows partition : partitions)
      importers.add(
          importersByInput.computeIfAbsent(
              partition.inputIndex(),
              _ -> createImporter(getInput(partition).definition(), states)));
    return importers;
  }

  private static <T extends Record> Importer<T> createImporter(
      ImportInput<T> input, DeclaredStates states) {
    return new Importer<>(
        input, Codecs.forCompactRecord(input.rowType()), input.importerFactory().apply(states));
  }

  private ImportPlan.Input<?> getInput(PartitionRows partition) {
    return plan.inputs().get(partition.inputIndex());
  }

  private void sortRows(TimeSorter sorter, ExecutorService executor) throws IOException {
    List<ReadAhead.SizedRead<Segment>> reads = new ArrayList<>();
    for (int index = 0; index < partitions.size(); index++) {
      int partitionIndex = index;
      for (Spill spill : partitions.get(index).spills()) {
        if (spill.segmentLengths()[range] == 0) continue;
        reads.add(
            new ReadAhead.SizedRead<>(
                spill.segmentLengths()[range],
                () -> new Segment(partitionIndex, spill, readSegment(spill))));
      }
    }
    ReadAhead<Segment> segments = new ReadAhead<>(reads, resources.getBufferBytes() / 4, executor);
    try (SegmentReader reader = new SegmentReader(sorter)) {
      for (int index = 0; index < reads.size(); index++) {
        Segment segment = segments.takeResult();
        reader.sortSegment(
            segment.partitionIndex(), segment.bytes(), segment.spill().isCompressed());
      }
    }
  }

  private byte[] readSegment(Spill spill) throws IOException {
    int[] lengths = spill.segmentLengths();
    byte[] bytes =
        objects.getRange(
            spill.objectName(), Arrays.stream(lengths, 0, range).sum(), lengths[range]);
    int rowBytes = bytes.length - Integer.BYTES;
    Checksums.checkChecksum(
        spill.objectName(), bytes, 0, rowBytes, LittleEndian.getInt(bytes, rowBytes));
    return bytes;
  }

  private void importRows(
      byte[] bytes, int start, int end, List<Importer<?>> importers, KeyedStore store)
      throws IOException {
    ByteArrayInput rows = new ByteArrayInput(bytes);
    rows.setPosition(start);
    while (rows.getPosition() < end) {
      int partitionIndex = (int) rows.readSignedVarLong();
      long offset = rows.readSignedVarLong();
      addRow(importers.get(partitionIndex), partitionIndex, offset, rows);
      if (batch.size() == KeyedStore.MAX_PREFETCH_COUNT) importBatch(store);
    }
  }

  private <T extends Record> void addRow(
      Importer<T> importer, int partitionIndex, long offset, ByteArrayInput rows) {
    T row = importer.rowCodec().readValue(rows);
    keyOffsets[batch.size()] = keys.getLength();
    keyLengths[batch.size()] =
        ImportPlan.appendKey(importer.input(), target.getKeyCodec(), row, keys);
    batch.add(new PendingRow<>(importer.action(), row, partitionIndex, offset));
  }

  /** Looks the keys up together, so that their cache misses overlap. */
  private void importBatch(KeyedStore store) throws IOException {
    store.prefetchKeys(keys.getArray(), keyOffsets, keyLengths, batch.size());
    for (int index = 0; index < batch.size(); index++) {
      PendingRow<?> row = batch.get(index);
      store.selectPrefetchedKey(index);
      try {
        row.importRow();
      } catch (RuntimeException failure) {
        throw convertFailure(failure, row.partitionIndex(), row.offset());
      }
    }
    rowCount += batch.size();
    batch.clear();
    keys.truncateTo(0);
    if (Thread.currentThread().isInterrupted()) throw new InterruptedIOException();
    if (store.needsCheckpoint()) {
      var _ = storeSnapshot(store);
    }
  }

  private RuntimeException convertFailure(
      RuntimeException failure, int partitionIndex, long offset) {
    if (failure instanceof UncheckedIOException || failure instanceof ConfigurationException)
      return failure;
    PartitionRows partition = partitions.get(partitionIndex);
    return new InvalidRowException(
        getInput(partition).source(),
        partition.start(),
        partition.description(),
        offset,
        InvalidRowException.describeFailure(failure),
        failure);
  }

  private StateHandle storeSnapshot(KeyedStore store) throws IOException {
    store.beginSnapshot(++snapshotCount);
    PendingSnapshot snapshot = null;
    while (snapshot == null) snapshot = store.continueSnapshot();
    return snapshot.uploadSnapshot();
  }
}
