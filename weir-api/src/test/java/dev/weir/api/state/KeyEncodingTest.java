package dev.weir.api.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

@SuppressWarnings({"ArrayRecordComponent", "UnusedVariable"})
class KeyEncodingTest {
  private record Position(int partition, long offset) {}

  private record Key(String name, byte[] data, Position position) {}

  private record Price(double amount) {}

  private record Node(long id, Node next) {}

  private static final KeyEncoding<Key> ENCODING = KeyEncoding.forClass(Key.class);

  private static final Comparator<Key> ORDER =
      Comparator.comparing((Key key) -> key.name().codePoints().toArray(), Arrays::compare)
          .thenComparing(Key::data, Arrays::compareUnsigned)
          .thenComparingInt(key -> key.position().partition())
          .thenComparingLong(key -> key.position().offset());

  @Test
  void preservesOrderAndValues() {
    Random random = new Random(1);
    for (int index = 0; index < 50_000; index++) {
      Key first = generateKey(random);
      Key second = generateKey(random);
      assertThat(Integer.signum(Arrays.compareUnsigned(encodeKey(first), encodeKey(second))))
          .isEqualTo(Integer.signum(ORDER.compare(first, second)));
      assertThat(ORDER.compare(ENCODING.readKey(new ByteArrayInput(encodeKey(first))), first))
          .isZero();
    }
  }

  private static Key generateKey(Random random) {
    List<String> names = List.of("", "\0", "\0\0", "\1", "a", "a\0", "\uD800", "\uFFFF", "😀");
    byte[] data = new byte[random.nextInt(3)];
    for (int index = 0; index < data.length; index++) data[index] = (byte) random.nextInt(-1, 2);
    return new Key(
        names.get(random.nextInt(names.size())),
        data,
        new Position(
            random.nextBoolean() ? 0 : random.nextInt() >> random.nextInt(Integer.SIZE),
            random.nextLong() >> random.nextInt(Long.SIZE)));
  }

  private static byte[] encodeKey(Key key) {
    ByteArrayOutput output = new ByteArrayOutput(1);
    ENCODING.writeKey(key, output);
    return output.toByteArray();
  }

  @Test
  void keepsItsStoredFormat() {
    assertThat(ENCODING.getSchema())
        .isEqualTo("(name:string,data:bytes,position:(partition:int,offset:long))");
    Key key = new Key("a", new byte[] {0, 7}, new Position(-1, 2));
    assertThat(HexFormat.of().formatHex(encodeKey(key)))
        .isEqualTo("610000" + "0001070000" + "7fffffff" + "8000000000000002");
  }

  @Test
  void refusesOtherTypesAndNull() {
    assertThatThrownBy(() -> KeyEncoding.forClass(Price.class))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("double", "Price");
    assertThatThrownBy(() -> KeyEncoding.forClass(Node.class))
        .isInstanceOf(ConfigurationException.class);
    assertThatThrownBy(() -> encodeKey(new Key(null, new byte[0], new Position(0, 0))))
        .hasMessage("Key.name is null in an ordered key");
  }
}
