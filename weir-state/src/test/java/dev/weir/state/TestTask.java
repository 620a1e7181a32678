package dev.weir.state;

import dev.weir.api.codec.Codecs;
import dev.weir.api.codec.LittleEndian;
import dev.weir.api.state.MapState;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;

/** A store with one state of each kind, and a second value state. */
record TestTask(
    KeyedStore store,
    List<ValueState<String>> values,
    MapState<Long, String> map,
    TimeMapState<String> history) {
  static final long RETENTION_MILLIS = 60;

  static TestTask declareStates(KeyedStore store) {
    return new TestTask(
        store,
        List.of(
            store.declareValueState("first", Codecs.STRING),
            store.declareValueState("second", Codecs.STRING)),
        store.declareMapState("map", Codecs.LONG, Codecs.STRING),
        store.declareTimeMapState("history", Codecs.STRING, Duration.ofMillis(RETENTION_MILLIS)));
  }

  /** Returns 32 characters that differ for each {@code seed}. */
  static String createValue(long seed) {
    HexFormat hex = HexFormat.of();
    return hex.toHexDigits(KeyGroups.hashLongKey(seed))
        + hex.toHexDigits(KeyGroups.hashLongKey(~seed));
  }

  /** Sets the first value of the keys from 0 to {@code createValue(key + version)}. */
  void writeValues(int keyCount, long version) {
    for (long key = 0; key < keyCount; key++) {
      selectKey(key);
      values.getFirst().setValue(createValue(key + version));
    }
  }

  /** Sets the history of the keys from 0 to {@code createValue(key * time)}. */
  void writeHistory(int keyCount, long time) {
    for (long key = 0; key < keyCount; key++) {
      selectKey(key);
      history.putValue(time, createValue(key * time));
    }
  }

  void selectKey(long key) {
    byte[] bytes = new byte[Long.BYTES];
    LittleEndian.putLong(bytes, 0, key);
    store.selectKey(bytes, 0, bytes.length);
  }
}
