package dev.weir.state;

import static dev.weir.state.TestTask.createValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.codec.Codecs;
import dev.weir.api.codec.LittleEndian;
import dev.weir.api.state.EncodedValue;
import dev.weir.state.storage.ObjectNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Changes rows between all steps of the copy and of the scan for old runs, and restores each
 * snapshot. Unlike in {@link StoreSimulation}, a table has many pages, and most rows change in each
 * checkpoint, so that runs are retired. New keys exceed the smaller budget after a few checkpoints.
 */
class SnapshotCopyTest {
  private static final int CHECKPOINT_COUNT = 12;
  private static final int MAX_KEY_COUNT = 6000;
  private static final int BATCH_SIZE = 16;
  private static final long TIMER = 10;

  private final String[] values = new String[MAX_KEY_COUNT];
  private final BitSet timerKeys = new BitSet();
  private Random random;
  private TestTask task;

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
  void restoresTheStateOfEachBarrier(long seed) throws IOException {
    random = new Random(KeyGroups.hashLongKey(seed));
    try (TestStores stores = new TestStores(null, seed % 2 == 0 ? 64 << 20 : 2 << 20, 0)) {
      task = stores.restoreTask();
      for (int index = 0; index < CHECKPOINT_COUNT; index++) {
        int keyCount = MAX_KEY_COUNT * (index + 5) / (CHECKPOINT_COUNT + 4);
        changeKeys(keyCount, 2 * keyCount);
        String[] frozenValues = values.clone();
        BitSet frozenTimerKeys = (BitSet) timerKeys.clone();
        int changesPerStep = BATCH_SIZE << random.nextInt(5);

        StateHandle handle = stores.takeCheckpoint(() -> changeKeys(keyCount, changesPerStep));

        checkSnapshot(stores, handle, frozenValues, frozenTimerKeys);
      }
      task.store().beginSnapshot(Long.MAX_VALUE);
      task.store().continueSnapshot();
      task.store().close();
      assertThat(stores.backend.getNativeByteCount()).isZero();
    }
  }

  private void changeKeys(int keyCount, int changeCount) {
    byte[] bytes = new byte[BATCH_SIZE * Long.BYTES];
    int[] offsets = IntStream.range(0, BATCH_SIZE).map(index -> index * Long.BYTES).toArray();
    int[] lengths = IntStream.range(0, BATCH_SIZE).map(_ -> Long.BYTES).toArray();
    for (int count = 0; count < changeCount; count += BATCH_SIZE) {
      int[] keys = random.ints(BATCH_SIZE, 0, keyCount).toArray();
      for (int i = 0; i < BATCH_SIZE; i++) LittleEndian.putLong(bytes, offsets[i], keys[i]);
      task.store().prefetchKeys(bytes, offsets, lengths, BATCH_SIZE);
      for (int i = 0; i < BATCH_SIZE; i++) {
        task.store().selectPrefetchedKey(i);
        changeValue(keys[i]);
        changeTimer(keys[i]);
      }
      task.store().reclaimMemory();
    }
  }

  private void changeValue(int key) {
    int choice = random.nextInt(8);
    if (choice == 0) {
      task.values().getFirst().clearValue();
      values[key] = null;
    } else if (choice < 4 || values[key] == null) {
      values[key] = createValue(random.nextLong()).repeat(random.nextInt(4) == 0 ? 12 : 1);
      task.values().getFirst().setValue(values[key]);
    } else {
      char letter = (char) ('a' + random.nextInt(26));
      EncodedValue value = task.values().getFirst().editInPlace();
      value.putInt(value.getLength() - Integer.BYTES, letter * 0x0101_0101);
      values[key] =
          values[key].substring(0, values[key].length() - Integer.BYTES)
              + String.valueOf(letter).repeat(Integer.BYTES);
    }
  }

  private void changeTimer(int key) {
    task.store().deleteTimer(TIMER);
    timerKeys.set(key, random.nextInt(4) != 0);
    if (timerKeys.get(key)) task.store().registerTimer(TIMER);
  }

  private static void checkSnapshot(
      TestStores stores, StateHandle handle, String[] expectedValues, BitSet expectedTimerKeys)
      throws IOException {
    StoreSpec spec =
        new StoreSpec(
            "job",
            stores.objects,
            "reader",
            handle.keyGroups(),
            new ObjectNames.Namer(1, "nonce"),
            1,
            List.of(handle));
    try (TieredStateBackend backend =
            new TieredStateBackend(new StateSettings(null, 64 << 20, 0), Runnable::run);
        KeyedStore store = backend.openStore(spec)) {
      TestTask reader = TestTask.declareStates(store);
      List<Integer> wrongKeys = new ArrayList<>();
      for (int key = 0; key < MAX_KEY_COUNT; key++) {
        reader.selectKey(key);
        if (!Objects.equals(reader.values().getFirst().getValue(), expectedValues[key]))
          wrongKeys.add(key);
      }
      assertThat(wrongKeys).isEmpty();
      BitSet firedKeys = new BitSet();
      while (store.selectDueTimer(TIMER))
        firedKeys.set(store.decodeSelectedKey(Codecs.LONG).intValue());
      assertThat(firedKeys).isEqualTo(expectedTimerKeys);
    }
  }
}
