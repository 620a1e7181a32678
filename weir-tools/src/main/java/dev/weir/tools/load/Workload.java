package dev.weir.tools.load;

import dev.weir.tools.io.Hashes;
import dev.weir.tools.io.Reading;
import java.time.Duration;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * The records of a load. A partition's records depend only on these values, so a load can be split
 * over threads, machines and successive runs.
 *
 * @param dirtyFraction the fraction of readings that are delayed, or are followed by a duplicate or
 *     bad record
 * @param lateFraction the fraction of readings that are followed by one from the {@code lateSpan}
 *     before the start
 */
public record Workload(
    Fleet fleet,
    Schedule schedule,
    double dirtyFraction,
    double lateFraction,
    Duration lateSpan,
    Storm storm) {
  /** Delays that miss the minute, sometimes the window, and always the window. */
  private static final int[] DELAY_ROUNDS = {3, 11, 66};

  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();

  public Workload {
    Fleet.checkFraction("dirty", dirtyFraction);
    Fleet.checkFraction("late", lateFraction);
  }

  public Workload(
      Fleet fleet,
      Schedule schedule,
      double dirtyFraction,
      double lateFraction,
      Duration lateSpan) {
    this(fleet, schedule, dirtyFraction, lateFraction, lateSpan, Storm.NONE);
  }

  public Workload withStorm(Storm newStorm) {
    return new Workload(fleet, schedule, dirtyFraction, lateFraction, lateSpan, newStorm);
  }

  /**
   * Returns a load of 15 s rounds that follows {@code history}; its late readings fall anywhere in
   * it.
   */
  public static Workload continueHistory(
      History history, double dirtyFraction, double lateFraction) {
    Instant start = Instant.ofEpochMilli(history.computeEndTime());
    return new Workload(
        history.fleet(),
        new Schedule(start, Duration.ofMillis(Schedule.READING_MILLIS)),
        dirtyFraction,
        lateFraction,
        Duration.between(history.schedule().start(), start));
  }

  /** Passes the records that arrive from {@code meter} in {@code round} to {@code consumer}. */
  void generateRecords(int meter, long round, long receivedAt, Consumer<Reading> consumer) {
    if (!isDelayed(meter, round)) consumer.accept(createReading(meter, round, receivedAt));
    long delayedRound = round - DELAY_ROUNDS[meter % DELAY_ROUNDS.length];
    if (delayedRound >= 0 && isDelayed(meter, delayedRound))
      consumer.accept(createReading(meter, delayedRound, receivedAt));
    if (dirtyFraction > 0) {
      long hash = Hashes.addValue(fleet.computeHash(Fleet.Choice.DAMAGE, meter), round);
      if (Hashes.toFraction(hash) < dirtyFraction / 2)
        consumer.accept(createDirtyRecord(meter, round, receivedAt, new SplittableRandom(hash)));
    }
    if (lateFraction > 0) {
      long hash = Hashes.addValue(fleet.computeHash(Fleet.Choice.HISTORY, meter), round);
      if (Hashes.toFraction(hash) < lateFraction) {
        long age =
            1
                + new SplittableRandom(hash)
                    .nextLong(Math.max(1, lateSpan.toMillis() / Schedule.READING_MILLIS));
        consumer.accept(createLateReading(meter, age, receivedAt));
      }
    }
    for (long age = storm.countReadings(fleet, meter, round); age > 0; age--)
      consumer.accept(createLateReading(meter, age, receivedAt));
  }

  /** Returns the reading that is {@code age} reading intervals before round 0. */
  private Reading createLateReading(int meter, long age, long receivedAt) {
    return fleet.createReading(
        meter, schedule.computeTimestamp(0) - age * Schedule.READING_MILLIS, receivedAt);
  }

  private boolean isDelayed(int meter, long round) {
    return dirtyFraction > 0
        && Hashes.toFraction(Hashes.addValue(fleet.computeHash(Fleet.Choice.DELAY, meter), round))
            < dirtyFraction / 2;
  }

  private Reading createReading(int meter, long round, long receivedAt) {
    return fleet.createReading(meter, schedule.computeTimestamp(round), receivedAt);
  }

  private Reading createDirtyRecord(
      int meter, long round, long receivedAt, SplittableRandom random) {
    Reading original = createReading(meter, round, receivedAt);
    long timestamp = original.timestamp();
    long energy =
        random.nextInt(10_000); // Differs from the original, so that the wrong copy shows.
    switch (random.nextInt(20)) {
      case 0, 1 -> timestamp += YEAR_MILLIS;
      case 2, 3 -> timestamp -= YEAR_MILLIS;
      case 4 -> timestamp++;
      case 5 -> energy = random.nextBoolean() ? Reading.ABSENT : 100_000_001;
      case 6 -> {
        return Reading.MALFORMED;
      }
      default -> timestamp = schedule.computeTimestamp(random.nextLong(round + 1));
    }
    return new Reading(original.meterId(), original.feederId(), timestamp, receivedAt, energy);
  }
}
