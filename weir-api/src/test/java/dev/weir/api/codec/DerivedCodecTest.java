package dev.weir.api.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

@SuppressWarnings("UnusedVariable") // The records are read by reflection.
class DerivedCodecTest {
  private enum Color {
    RED,
    GREEN {
      @Override
      public String toString() {
        return "green";
      }
    }
  }

  private record Primitives(
      boolean flag,
      byte tiny,
      short small,
      char letter,
      int count,
      long id,
      float ratio,
      double sum) {}

  private record Item(String name, Long amount, Color color) {}

  private record Order(
      Primitives primitives,
      Instant time,
      Item item,
      List<Item> items,
      List<List<Integer>> matrix) {}

  private record Empty() {}

  private record ItemV2(
      String name, Long amount, Color color, int count, Item origin, List<String> tags) {}

  private record OrderV2(
      Primitives primitives,
      Instant time,
      ItemV2 item,
      List<ItemV2> items,
      List<List<Integer>> matrix,
      boolean isPaid) {}

  @Property(tries = 500, seed = "1")
  void roundTripsWithEqualBytesForEqualValues(@ForAll long seed) {
    Codec<Order> codec = Codecs.forRecord(Order.class);
    Order order = createOrder(new SplittableRandom(seed));
    byte[] bytes = encodeValue(codec, order);
    Order decoded = decodeValue(codec, bytes);
    assertThat(decoded).isEqualTo(order);
    assertThat(encodeValue(codec, decoded)).isEqualTo(bytes);
  }

  @Property(tries = 500, seed = "4")
  void roundTripsCompactRecords(@ForAll long seed) {
    Codec<Order> codec = Codecs.forCompactRecord(Order.class);
    Order order = createOrder(new SplittableRandom(seed));
    assertThat(decodeValue(codec, encodeValue(codec, order))).isEqualTo(order);
  }

  @Test
  void keepsTheCompactFormat() {
    record Totals(int count, long sum) {}
    Codec<Totals> codec = Codecs.forCompactRecord(Totals.class);
    assertThat(codec.getSchema()).isEqualTo("record(count:varint,sum:varlong)");
    assertThat(HexFormat.of().formatHex(encodeValue(codec, new Totals(-1, 64))))
        .isEqualTo("02" + "01" + "8001");
    assertThat(codec.canReadSchema(Codecs.forRecord(Totals.class).getSchema())).isFalse();
  }

  @Test
  void roundTripsListsWhoseSizeTakesSeveralBytes() {
    record Flags(List<Boolean> flags) {}
    Codec<Flags> codec = Codecs.forRecord(Flags.class);
    for (int size : new int[] {127, 128, 20_000}) {
      Flags flags = new Flags(Collections.nCopies(size, true));
      assertThat(decodeValue(codec, encodeValue(codec, flags))).isEqualTo(flags);
    }
  }

  @Property(tries = 200, seed = "2")
  void readsOldBytesAfterRecordsGainFields(@ForAll long seed) {
    Codec<Order> oldCodec = Codecs.forRecord(Order.class);
    Codec<OrderV2> newCodec = Codecs.forRecord(OrderV2.class);
    Order order = createOrder(new SplittableRandom(seed));
    List<ItemV2> expectedItems =
        order.items() == null
            ? null
            : order.items().stream().map(DerivedCodecTest::upgradeItem).toList();

    assertThat(newCodec.canReadSchema(oldCodec.getSchema())).isTrue();
    assertThat(decodeValue(newCodec, encodeValue(oldCodec, order)))
        .isEqualTo(
            new OrderV2(
                order.primitives(),
                order.time(),
                upgradeItem(order.item()),
                expectedItems,
                order.matrix(),
                false));
  }

  @Test
  void refusesEveryOtherChange() {
    record Saved(int id, long amount) {}
    record Renamed(int id, long total) {}
    record Widened(long id, long amount) {}
    record Boxed(int id, Long amount) {}
    record Reordered(long amount, int id) {}
    record Inserted(int id, int count, long amount) {}
    record Removed(int id) {}
    String savedSchema = Codecs.forRecord(Saved.class).getSchema();
    for (Class<?> type :
        List.of(
            Renamed.class,
            Widened.class,
            Boxed.class,
            Reordered.class,
            Inserted.class,
            Removed.class,
            Empty.class,
            Instant.class)) {
      assertThat(Codecs.forClass(type).canReadSchema(savedSchema)).as(type.getName()).isFalse();
    }
    Codec<Item> codec = Codecs.forRecord(Item.class);
    assertThat(codec.canReadSchema(codec.getSchema().replace("RED|GREEN", "GREEN|RED"))).isFalse();
    assertThat(codec.canReadSchema(Codecs.forRecord(Empty.class).getSchema())).isTrue();
  }

  @Property(tries = 500, seed = "3")
  void refusesArbitrarySchemas(@ForAll String savedSchema) {
    assertThat(Codecs.forRecord(Order.class).canReadSchema(savedSchema)).isFalse();
    assertThat(Codecs.forRecord(Order.class).canReadSchema(")" + savedSchema)).isFalse();
  }

  @Test
  void keepsTheStoredFormat() {
    Codec<Item> codec = Codecs.forRecord(Item.class);
    assertThat(codec.getSchema())
        .isEqualTo("record(name:string?,amount:long?,color:enum[RED|GREEN]?)");
    assertThat(HexFormat.of().formatHex(encodeValue(codec, new Item("a", null, Color.GREEN))))
        .isEqualTo("03" + "010161" + "00" + "0101");
  }

  @Test
  void encodesClassesThatAreNotRecords() {
    Codec<byte[]> codec = Codecs.forClass(byte[].class);
    assertThat(decodeValue(codec, encodeValue(codec, new byte[] {1, -2}))).containsExactly(1, -2);
    assertThat(codec.getSchema()).isEqualTo(Codecs.BYTES.getSchema());
    assertThat(encodeValue(Codecs.forClass(Integer.class), 7)).containsExactly(7, 0, 0, 0);
    assertThat(encodeValue(Codecs.forClass(Double.class), Double.longBitsToDouble(-1)))
        .isEqualTo(encodeValue(Codecs.forClass(Double.class), Double.NaN));
  }

  @Test
  void namesTheUnsupportedComponent() {
    record Index(Set<Long> counts) {}
    record Outer(List<Index> indexes) {}
    record Tree(List<Tree> children) {}
    assertThatThrownBy(() -> Codecs.forRecord(Outer.class))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("Index.counts has the type java.util.Set");
    assertThatThrownBy(() -> Codecs.forRecord(Tree.class))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("Tree.children makes the record Tree recursive");
  }

  private static ItemV2 upgradeItem(Item item) {
    return item == null
        ? null
        : new ItemV2(item.name(), item.amount(), item.color(), 0, null, null);
  }

  private static Order createOrder(RandomGenerator random) {
    Primitives primitives =
        new Primitives(
            random.nextBoolean(),
            (byte) random.nextInt(),
            (short) random.nextInt(),
            (char) random.nextInt(),
            random.nextInt(),
            random.nextLong(),
            Float.intBitsToFloat(random.nextInt()),
            Double.longBitsToDouble(random.nextLong()));
    List<Item> items = new ArrayList<>();
    for (int count = random.nextInt(4); count > 0; count--) items.add(createItem(random));
    return new Order(
        selectOrNull(random, primitives),
        selectOrNull(random, Instant.ofEpochSecond(random.nextInt(), random.nextInt())),
        createItem(random),
        selectOrNull(random, items),
        Arrays.asList(List.of(), null, Arrays.asList(random.nextInt(), null)));
  }

  private static Item createItem(RandomGenerator random) {
    return selectOrNull(
        random,
        new Item(
            selectOrNull(random, "aé€😀".repeat(random.nextInt(30))),
            selectOrNull(random, random.nextLong()),
            selectOrNull(random, random.nextBoolean() ? Color.RED : Color.GREEN)));
  }

  private static <T> T selectOrNull(RandomGenerator random, T value) {
    return random.nextInt(4) == 0 ? null : value;
  }

  private static <T> byte[] encodeValue(Codec<T> codec, T value) {
    ByteArrayOutput output = new ByteArrayOutput(1);
    codec.writeValue(value, output);
    return output.toByteArray();
  }

  private static <T> T decodeValue(Codec<T> codec, byte[] bytes) {
    ByteArrayInput input = new ByteArrayInput(bytes);
    T value = codec.readValue(input);
    assertThat(input.getPosition()).isEqualTo(bytes.length);
    return value;
  }
}
