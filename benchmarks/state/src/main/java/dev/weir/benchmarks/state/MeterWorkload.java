package dev.weir.benchmarks.state;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import dev.weir.state.KeyGroups;
import dev.weir.state.KeyedStore;
import java.time.Duration;
import java.util.Objects;

/**
 * The meter job's accesses: each record updates a 64-byte value and marks its key, and once in each
 * window a timer moves 16 bytes to a time map. Keys are random; a tenth of the records go to a
 * thousandth of them. The time is the window's number.
 */
final class MeterWorkload implements Workload {
  private record Totals(long window, long sum, long count) {}

  private record Archived(long sum, long count) {}

  private static final Codec<Totals> TOTALS_CODEC =
      new Codec<>() {
        @Override
        public void writeValue(Totals totals, BinaryOutput output) {
          output.writeLong(totals.window);
          output.writeLong(totals.count);
          for (int i = 0; i < 6; i++) output.writeLong(totals.sum >>> i);
        }

        @Override
        public Totals readValue(BinaryInput input) {
          long window = input.readLong();
          long count = input.readLong();
          long sum = input.readLong();
          for (int i = 1; i < 6; i++) {
            if (input.readLong() != sum >>> i) throw new IllegalStateException("Damaged value");
          }
          return new Totals(window, sum, count);
        }

        @Override
        public String getSchema() {
          return "totals";
        }
      };
  private static final Codec<Archived> ARCHIVED_CODEC =
      Codecs.createCodec(
          "archived",
          (archived, output) -> {
            output.writeLong(KeyGroups.hashLongKey(archived.sum));
            output.writeLong(archived.count);
          },
          input -> new Archived(KeyGroups.invertLongKeyHash(input.readLong()), input.readLong()));

  private final KeyedStore store;
  private final ValueState<Totals> totalsState;
  private final TimeMapState<Archived> history;
  private final int keyCount;
  private final long recordsPerWindow;
  private final int latePerMille;
  private long window;
  private long checksum;

  MeterWorkload(KeyedStore store, int keyCount, int recordsPerKeyAndWindow, int latePerMille) {
    this.store = store;
    this.keyCount = keyCount;
    this.latePerMille = latePerMille;
    recordsPerWindow = (long) keyCount * recordsPerKeyAndWindow;
    totalsState = store.declareValueState("totals", TOTALS_CODEC);
    history = store.declareTimeMapState("history", ARCHIVED_CODEC, Duration.ofMillis(3360));
  }

  @Override
  public void writeKey(long recordIndex, BinaryOutput output) {
    long random = KeyGroups.hashLongKey(recordIndex);
    long range = (random & 1023) < 102 ? keyCount / 1000 + 1 : keyCount;
    output.writeLong(((random >>> Integer.SIZE) * range) >>> Integer.SIZE);
  }

  @Override
  public void processRecord(long recordIndex) {
    if (latePerMille > 0) {
      long random = KeyGroups.hashLongKey(~recordIndex) >>> 1;
      if (window > 0 && random % 1000 < latePerMille) updateHistory(random / 1000 % window);
    }
    Totals totals = totalsState.getValue();
    if (totals == null || totals.window != window) {
      store.registerTimer(window + 1);
      totals = new Totals(window, 0, 0);
    }
    totalsState.setValue(new Totals(window, totals.sum + (recordIndex & 0xFFFF), totals.count + 1));
    store.markSelectedKey();
  }

  private void updateHistory(long time) {
    Archived archived = Objects.requireNonNullElse(history.getValue(time), new Archived(0, 0));
    checksum += KeyGroups.hashLongKey(archived.sum + archived.count);
    history.putValue(time, new Archived(archived.sum + 1, archived.count + 1));
  }

  @Override
  public void fireTimers(long recordCount) {
    window = recordCount / recordsPerWindow;
    while (store.selectDueTimer(window)) {
      Totals totals = Objects.requireNonNull(totalsState.getValue());
      history.putValue(totals.window, new Archived(totals.sum, totals.count));
      checksum += KeyGroups.hashLongKey(totals.sum + totals.count);
    }
    store.advanceWatermark(window);
  }

  @Override
  public void prepareCheckpoint() {
    while (store.selectMarkedKey()) Objects.requireNonNull(totalsState.getValue());
  }

  @Override
  public long getChecksum() {
    return checksum;
  }
}
