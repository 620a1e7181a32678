package dev.weir.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.ValueState;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Access at constant offsets reads and writes the same bytes as the record's codec. */
@SuppressWarnings("UnusedVariable") // The records are read by reflection.
class FixedValueStateTest {
  private static final long MEMORY_BUDGET_BYTES = 1 << 20;
  private static final int KEY_COUNT = 8;

  private record Point(float x, double y) {}

  private record Segment(Point start, boolean isOpen, Point end) {}

  private record Shape(byte kind, Segment segment, int count, long id) {}

  private record OldShape(byte kind, Segment segment) {}

  private static final Codec<Shape> CODEC = Codecs.forRecord(Shape.class);

  /** Has the same encoding, but the store cannot derive a layout from it. */
  private static final Codec<Shape> OPAQUE_CODEC =
      Codecs.createCodec(CODEC.getSchema(), CODEC::writeValue, CODEC::readValue);

  @Property(tries = 40, seed = "1")
  void agreesWithTheCodecAcrossSnapshots(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    Map<Long, Shape> expectedShapes = new HashMap<>();
    try (TestStores stores = new TestStores(null, MEMORY_BUDGET_BYTES, 0)) {
      for (int attempt = 0; attempt < 4; attempt++) {
        TestTask task = stores.restoreTask();
        ValueState<Shape> state =
            task.store().declareValueState("shape", attempt % 2 == 0 ? CODEC : OPAQUE_CODEC);
        for (int step = 0; step < 200; step++) {
          long key = random.nextInt(KEY_COUNT);
          task.selectKey(key);
          if (random.nextBoolean()) assertThat(state.getValue()).isEqualTo(expectedShapes.get(key));
          Shape defaultShape = createShape(random);
          if (random.nextBoolean()) {
            assertThat(state.getValueOrDefault(defaultShape))
                .isEqualTo(expectedShapes.getOrDefault(key, defaultShape));
          }
          // Another state moves the slot within the row, or the row itself.
          if (random.nextInt(4) == 0)
            task.values().getFirst().setValue("x".repeat(random.nextInt(200)));
          if (random.nextInt(8) == 0) {
            state.clearValue();
            expectedShapes.remove(key);
          } else {
            expectedShapes.put(key, createShape(random));
            state.setValue(expectedShapes.get(key));
          }
          assertThat(state.getValue()).isEqualTo(expectedShapes.get(key));
          if (random.nextInt(30) == 0) stores.takeCheckpoint();
        }
        stores.takeCheckpoint();
      }
    }
  }

  @Test
  void readsAndOverwritesValueThatLacksNewFields() throws IOException {
    Segment segment = new Segment(new Point(1, 2), true, new Point(3, 4));
    try (TestStores stores = new TestStores(null, MEMORY_BUDGET_BYTES, 0)) {
      TestTask task = stores.restoreTask();
      task.selectKey(0);
      task.store()
          .declareValueState("shape", OldShape.class)
          .setValue(new OldShape((byte) 5, segment));
      stores.takeCheckpoint();

      task = stores.restoreTask();
      ValueState<Shape> state = task.store().declareValueState("shape", CODEC);
      task.selectKey(0);
      assertThat(state.getValue()).isEqualTo(new Shape((byte) 5, segment, 0, 0));
      state.setValue(new Shape((byte) 6, segment, 7, 8));
      assertThat(state.getValue()).isEqualTo(new Shape((byte) 6, segment, 7, 8));
    }
  }

  @Test
  void refusesWriteInReadOnlyCallback() throws IOException {
    try (TestStores stores = new TestStores(null, MEMORY_BUDGET_BYTES, 0)) {
      TestTask task = stores.restoreTask();
      ValueState<Point> state = task.store().declareValueState("point", Point.class);
      task.selectKey(0);
      state.setValue(new Point(1, 2));
      task.store().setReadOnly(true);

      assertThatIllegalStateException().isThrownBy(() -> state.setValue(new Point(3, 4)));
      assertThat(state.getValue()).isEqualTo(new Point(1, 2));
    }
  }

  private static Shape createShape(Random random) {
    Segment segment = new Segment(createPoint(random), random.nextBoolean(), createPoint(random));
    return new Shape(
        (byte) random.nextInt(),
        random.nextInt(10) == 0 ? null : segment,
        random.nextInt(),
        random.nextLong());
  }

  private static Point createPoint(Random random) {
    return random.nextInt(10) == 0 ? null : new Point(random.nextFloat(), random.nextDouble());
  }
}
