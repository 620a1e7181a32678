package dev.weir.cli.testing;

import dev.weir.api.Connectors;
import dev.weir.api.ImportContext;
import dev.weir.api.ImportInput;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.state.OrderedState;
import dev.weir.api.state.StateRegistry;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Keeps the natural numbers in the ordered states of five keys, at random ranks. Key 0 gets half of
 * them. Each row names the entry before that of its number, and a quarter of the numbers remove the
 * first entry.
 */
public final class SortingJob implements Job {
  public record Rank(long value, long number) implements Comparable<Rank> {
    public static Rank forNumber(long number) {
      return new Rank(new SplittableRandom(number).nextInt(), number);
    }

    @Override
    public int compareTo(Rank other) {
      return value != other.value
          ? Long.compare(value, other.value)
          : Long.compare(number, other.number);
    }
  }

  public record Seed(long key, long number) {}

  /** {@code previousNumber} is -1 if the entry has no predecessor. */
  record Row(long number, long previousNumber) {}

  public static long getKey(long number) {
    return number % 2 == 0 ? 0 : 1 + number / 2 % 4;
  }

  public static boolean removesFirstEntry(long number) {
    return number / 8 % 4 == 3;
  }

  /** Returns 400 characters. */
  public static String createPayload(long number) {
    byte[] bytes = new byte[200];
    new SplittableRandom(number).nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  @Override
  public String getName() {
    return "sorting";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource("numbers", new CountingSource(arguments.getLong("rate", 0), 10))
        .partitionByKey(SortingJob::getKey, Long.class, Long.class)
        .applyFunction("sorter", SortingJob::createFunction)
        .writeAppends("rows", Row.class);
    return pipeline;
  }

  private static KeyedFunction<Long, Long, Row> createFunction(StateRegistry registry) {
    OrderedState<Rank, String> entries =
        registry.declareOrderedState("entries", Rank.class, String.class);
    return (number, context) -> {
      Rank rank = Rank.forNumber(number);
      OrderedState.Entry<Rank, String> previous = entries.getFloorEntry(rank);
      if (previous != null && !previous.value().equals(createPayload(previous.key().number())))
        throw new IllegalStateException("Wrong payload in " + previous);
      entries.putValue(rank, createPayload(number));
      context.emitRecord(new Row(number, previous == null ? -1 : previous.key().number()));
      if (removesFirstEntry(number)) entries.removeValue(entries.getFirstEntry().key());
    };
  }

  @Override
  public List<ImportInput<?>> listImportInputs(JobArguments arguments) {
    return List.of(
        ImportInput.forRecord(
            "seeds", Seed.class, "sorter", Seed::key, SortingJob::createImporter));
  }

  private static Consumer<Seed> createImporter(ImportContext context) {
    OrderedState<Rank, String> entries = context.getOrderedState("entries");
    return seed -> entries.putValue(Rank.forNumber(seed.number()), createPayload(seed.number()));
  }
}
