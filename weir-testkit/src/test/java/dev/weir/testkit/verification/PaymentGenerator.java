package dev.weir.testkit.verification;

import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.SeededRandom;
import java.util.ArrayList;
import java.util.List;

/**
 * Generates partitions with skewed accounts, late and expired payments, invalid records and gaps.
 */
final class PaymentGenerator {
  private static final long START_MILLIS = 1_000_000;
  private static final long SPAN_MILLIS = 20_000;

  private PaymentGenerator() {}

  static List<LogEntry<Payment>> generateEntries(
      SeededRandom random, int logIndex, int entryCount, int accountCount) {
    List<LogEntry<Payment>> entries = new ArrayList<>(entryCount);
    long startMillis = START_MILLIS + random.nextLong(3000);
    for (int index = 0; index < entryCount; index++) {
      long time = startMillis + SPAN_MILLIS * index / entryCount;
      if (random.drawChance(0.3))
        time -= (long) random.drawLogUniform(100, 2 * LedgerJob.RETENTION_MILLIS);
      // Round times make a watermark equal to a window end.
      if (random.nextBoolean()) time -= time % 100;
      long account = (long) random.drawLogUniform(1, accountCount + 1);
      entries.add(
          switch (random.nextInt(25)) {
            case 0 -> new LogEntry.Invalid<>("not a payment");
            case 1, 2 -> new LogEntry.Gap<>();
            default ->
                new LogEntry.Valid<>(
                    new Payment(logIndex, account, time, random.nextLong(1, 1000)));
          });
    }
    return entries;
  }
}
