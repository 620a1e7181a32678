package dev.weir.connectors;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A record with decimals, dates, UUIDs and every kind of nesting. */
public record Invoice(
    UUID id,
    LocalDate dueDate,
    BigDecimal total,
    Line firstLine,
    List<Line> lines,
    List<Long> counts,
    Map<String, BigDecimal> taxes,
    Map<String, Line> linesByName) {
  /** Its text has each character that JSON or CSV must escape. */
  public record Line(String text, BigDecimal amount, @Nullable LocalDate day, List<Double> rates) {}

  private static final List<String> TEXT_PARTS =
      List.of(
          "a", "é", "\"", "\\", "\\u0000", "\\ud", "\n", "\ud83d\ude00", "-0.0,", "]", "}", " ");

  /** Returns values that every format and sink can represent. */
  public static List<Invoice> generateInvoices(long seed, int count) {
    Random random = new Random(seed);
    return Stream.generate(() -> generateInvoice(random)).limit(count).toList();
  }

  private static Invoice generateInvoice(Random random) {
    List<Line> lines = new ArrayList<>();
    Map<String, BigDecimal> taxes = new LinkedHashMap<>();
    Map<String, Line> linesByName = new LinkedHashMap<>();
    for (int count = random.nextInt(4); count > 0; count--) {
      lines.add(generateLine(random));
      taxes.put(generateText(random), generateDecimal(random));
      linesByName.put(generateText(random), generateLine(random));
    }
    return new Invoice(
        new UUID(random.nextLong(), random.nextLong()),
        generateDate(random),
        generateDecimal(random),
        generateLine(random),
        lines,
        random.longs(random.nextInt(4)).map(value -> value >> random.nextInt(64)).boxed().toList(),
        taxes,
        linesByName);
  }

  private static Line generateLine(Random random) {
    return new Line(
        generateText(random),
        generateDecimal(random),
        random.nextBoolean() ? null : generateDate(random),
        random
            .doubles(random.nextInt(3))
            .map(value -> Math.scalb(value - 0.5, random.nextInt(-60, 60)))
            .boxed()
            .toList());
  }

  private static LocalDate generateDate(Random random) {
    return LocalDate.ofEpochDay(random.nextInt(-2_400_000, 4_000_000));
  }

  private static BigDecimal generateDecimal(Random random) {
    BigInteger unscaled = new BigInteger(random.nextInt(1 << random.nextInt(12)), random);
    return new BigDecimal(
        random.nextBoolean() ? unscaled : unscaled.negate(),
        random.nextInt(1 << random.nextInt(9)));
  }

  private static String generateText(Random random) {
    StringBuilder text = new StringBuilder();
    random
        .ints(random.nextInt(6), 0, TEXT_PARTS.size())
        .forEach(index -> text.append(TEXT_PARTS.get(index)));
    return text.toString();
  }
}
