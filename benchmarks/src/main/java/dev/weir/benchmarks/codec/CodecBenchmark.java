package dev.weir.benchmarks.codec;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Prints the thread CPU time of one write and one read, in alternating rounds. The codecs share one
 * call site, as they do in the engine.
 */
public final class CodecBenchmark {
  private static final int ROUND_COUNT = 6;
  private static final int BATCH_COUNT = 20_000;

  private record Order(
      long id, long customer, long time, int quantity, double price, String item) {}

  private CodecBenchmark() {}

  public static void main(String[] arguments) {
    Codec<Order> derived = Codecs.forRecord(Order.class);
    Codec<Order> handWritten =
        Codecs.createCodec(
            "order",
            (order, output) -> {
              output.writeLong(order.id());
              output.writeLong(order.customer());
              output.writeLong(order.time());
              output.writeInt(order.quantity());
              output.writeLong(Double.doubleToLongBits(order.price()));
              output.writeString(order.item());
            },
            input ->
                new Order(
                    input.readLong(),
                    input.readLong(),
                    input.readLong(),
                    input.readInt(),
                    Double.longBitsToDouble(input.readLong()),
                    input.readString()));
    Order[] orders =
        IntStream.range(0, 1000)
            .mapToObj(id -> new Order(id, id * 31L, id * 1000L, id % 7, id / 3.0, "item-" + id))
            .toArray(Order[]::new);
    for (int round = 0; round < ROUND_COUNT; round++) {
      System.out.printf(
          "derived_ns=%.1f hand_written_ns=%.1f%n",
          measureNanos(derived, orders), measureNanos(handWritten, orders));
    }
  }

  private static double measureNanos(Codec<Order> codec, Order[] orders) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    ByteArrayOutput output = new ByteArrayOutput(1 << 16);
    Order[] decoded = new Order[orders.length];
    long startNanos = threads.getCurrentThreadCpuTime();
    for (int batch = 0; batch < BATCH_COUNT; batch++) copyOrders(codec, orders, output, decoded);
    long elapsedNanos = threads.getCurrentThreadCpuTime() - startNanos;
    if (!Arrays.equals(orders, decoded)) throw new AssertionError("The decoded orders differ");
    return (double) elapsedNanos / BATCH_COUNT / orders.length;
  }

  private static void copyOrders(
      Codec<Order> codec, Order[] orders, ByteArrayOutput output, Order[] decoded) {
    output.truncateTo(0);
    for (Order order : orders) codec.writeValue(order, output);
    ByteArrayInput input = new ByteArrayInput(output.getArray());
    for (int index = 0; index < decoded.length; index++) decoded[index] = codec.readValue(input);
  }
}
