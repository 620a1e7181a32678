package dev.weir.state;

import static dev.weir.state.TestTask.createValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.ValueState;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damaged objects, changed declarations, faulty codecs and extreme values. */
class StoreFaultTest {
  private static final long MEMORY_BYTES = 1 << 20;
  private static final byte[] KEY = {1};

  @Test
  void detectsEveryDamagedByte() throws IOException {
    try (TestStores stores = new TestStores(null, 32 << 10, 0)) {
      TestTask task = stores.restoreTask();
      task.writeValues(40, 0);
      task.writeHistory(10, 1);
      task.store().registerTimer(5);
      StateHandle handle = stores.takeCheckpoint();
      for (Map.Entry<String, byte[]> object : stores.objects.objects.entrySet()) {
        for (int offset = 0; offset < object.getValue().length; offset++) {
          object.getValue()[offset] ^= 4;
          assertThatThrownBy(() -> Snapshots.verifySnapshot(stores.objects, handle))
              .isInstanceOf(CorruptObjectException.class)
              .hasMessageContaining(object.getKey());
          object.getValue()[offset] ^= 4;
        }
      }
      assertThat(Snapshots.verifySnapshot(stores.objects, handle))
          .extracting(summary -> summary.name() + "=" + summary.entryCount())
          .containsExactly("first=40", "history=10", "map=0", "second=0", "(timers)=1");
    }
  }

  @Test
  void neverReadsMissingObjectAsEmpty() throws IOException {
    try (TestStores stores = new TestStores(null, MEMORY_BYTES, 0)) {
      TestTask task = stores.restoreTask();
      task.writeValues(10, 0);
      task.writeHistory(10, 1);
      stores.takeCheckpoint();
      task.store().registerTimer(5); // The next root is in another object than those tables.
      StateHandle handle = stores.takeCheckpoint();
      task.store().reclaimMemory();
      stores.objects.objects.keySet().removeIf(name -> !name.equals(handle.rootObject()));
      assertThatThrownBy(() -> task.history().getValue(1))
          .isInstanceOf(UncheckedIOException.class)
          .hasCauseInstanceOf(ObjectNotFoundException.class);
      assertThatThrownBy(stores::restoreStore).isInstanceOf(ObjectNotFoundException.class);
      assertThat(stores.backend.getNativeByteCount()).isZero();
    }
  }

  @Test
  void worksWithUnwritableCacheDirectory(@TempDir Path directory) throws IOException {
    Path file = Files.createFile(directory.resolve("file"));
    try (TestStores stores = new TestStores(file, MEMORY_BYTES, MEMORY_BYTES)) {
      stores.restoreTask().writeHistory(10, 2);
      stores.takeCheckpoint();
      TestTask task = stores.restoreTask();
      task.selectKey(3);
      assertThat(task.history().getValue(2)).isEqualTo(createValue(6));
    }
  }

  @Test
  void failsUploadOfStoreThatClosesMeanwhile() throws IOException {
    try (TestStores stores = new TestStores(null, 64 << 10, 0)) {
      TestTask task = stores.restoreTask();
      task.writeValues(1000, 0);
      PendingSnapshot snapshot = stores.copySnapshot();
      stores.objects.beforePut = task.store()::close;
      assertThatThrownBy(snapshot::uploadSnapshot).hasMessage("The store of task is closed");
    }
  }

  @Test
  void keepsValueDeletedWhenMemoryFillsDuringUpload() throws IOException {
    try (TestStores stores = new TestStores(null, MEMORY_BYTES, 0)) {
      TestTask task = stores.restoreTask();
      task.writeValues(3000, 0);
      stores.takeCheckpoint();
      task.selectKey(0);
      task.values().getFirst().clearValue();
      PendingSnapshot snapshot = stores.copySnapshot();
      task.writeHistory(20_000, 1);
      assertThat(task.store().needsCheckpoint()).isTrue();
      task.selectKey(0);
      assertThat(task.values().getFirst().getValue()).isNull();
      snapshot.uploadSnapshot();
      task.store().reclaimMemory();
      task.selectKey(0);
      assertThat(task.values().getFirst().getValue()).isNull();
    }
  }

  @Test
  void keepsUndeclaredStateAndRefusesIncompatibleDeclarations() throws IOException {
    try (TestStores stores = new TestStores(null, MEMORY_BYTES, 0)) {
      TestTask task = stores.restoreTask();
      task.writeValues(1, 0);
      task.writeHistory(1, 1);
      stores.takeCheckpoint();

      KeyedStore store = stores.restoreStore();
      assertThatThrownBy(() -> store.declareValueState("first", Codecs.LONG))
          .isInstanceOf(ConfigurationException.class)
          .hasMessageContainingAll("'first'", "'string'", "'long'");
      assertThatThrownBy(() -> store.declareValueState("history", Codecs.STRING))
          .hasMessageContainingAll("TIME_MAP", "VALUE");
      assertThatThrownBy(() -> store.declareMapState("map", Codecs.STRING, Codecs.STRING))
          .hasMessageContaining("map key schema");
      store.selectKey(new byte[Long.BYTES], 0, Long.BYTES);
      store.declareValueState("new", Codecs.LONG).setValue(1L);
      stores.takeCheckpoint();

      task = stores.restoreTask();
      task.selectKey(0);
      assertThat(task.values().getFirst().getValue()).isEqualTo(createValue(0));
      assertThat(task.history().getValue(1)).isEqualTo(createValue(0));
    }
  }

  @Test
  void requiresCodecToReadEveryStoredSchema() throws IOException {
    try (TestStores stores = new TestStores(null, MEMORY_BYTES, 0)) {
      for (int version = 1; version <= 2; version++) {
        KeyedStore store = stores.restoreStore();
        store.selectKey(new byte[version], 0, version);
        store.declareValueState("value", new VersionedCodec(version)).setValue(1L);
        stores.takeCheckpoint();
      }
      assertThatThrownBy(
              () -> stores.restoreStore().declareValueState("value", new VersionedCodec(3)))
          .hasMessageContaining("schema '1'");
    }
  }

  /** Reads its own schema and the previous one. */
  private record VersionedCodec(int version) implements Codec<Long> {
    @Override
    public void writeValue(Long value, BinaryOutput output) {
      output.writeLong(value);
    }

    @Override
    public Long readValue(BinaryInput input) {
      return input.readLong();
    }

    @Override
    public String getSchema() {
      return Integer.toString(version);
    }

    @Override
    public boolean canReadSchema(String savedSchema) {
      return Integer.parseInt(savedSchema) >= version - 1;
    }
  }

  @Test
  void stopsCodecThatReadsPastItsValue() throws IOException {
    try (TestStores stores = new TestStores(null, MEMORY_BYTES, 0)) {
      KeyedStore store = stores.restoreStore();
      ValueState<Long> state =
          store.declareValueState(
              "value",
              Codecs.createCodec(
                  "short", (_, output) -> output.writeInt(1), BinaryInput::readLong));
      store.selectKey(KEY, 0, KEY.length);
      state.setValue(1L);
      assertThatThrownBy(state::getValue).isInstanceOf(IndexOutOfBoundsException.class);
    }
  }

  @Test
  void storesExtremeKeysValuesAndTimes() throws IOException {
    byte[][] keys = {{}, {0}, {0, 0}, new byte[8], new byte[KeyedStore.MAX_KEY_BYTES]};
    long[] times = {Long.MIN_VALUE, -1, 0, Long.MAX_VALUE};
    String largeValue = "x".repeat(5 << 20);
    try (TestStores stores = new TestStores(null, MEMORY_BYTES, 0)) {
      TestTask task = stores.restoreTask();
      task.store().declareTimeMapState("forever", Codecs.LONG, Duration.ofSeconds(Long.MAX_VALUE));
      for (byte[] key : keys) {
        task.store().selectKey(key, 0, key.length);
        task.values().getLast().setValue(largeValue + key.length);
        for (long time : times) {
          task.history().putValue(time, key.length + "@" + time);
          task.store().registerTimer(time);
        }
      }
      stores.takeCheckpoint();
      task = stores.restoreTask();
      for (long time : times) {
        for (int i = 0; i < keys.length; i++) {
          assertThat(task.store().selectDueTimer(time)).isTrue();
          assertThat(task.store().getSelectedTimer()).isEqualTo(time);
        }
        assertThat(task.store().selectDueTimer(time)).isFalse();
        for (byte[] key : keys) {
          task.store().selectKey(key, 0, key.length);
          assertThat(task.history().getValue(time)).isEqualTo(key.length + "@" + time);
          assertThat(task.values().getLast().getValue()).isEqualTo(largeValue + key.length);
        }
      }
    }
  }
}
