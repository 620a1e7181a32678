package dev.weir.tools.load;

import dev.weir.api.ConfigurationException;
import dev.weir.tools.io.Hashes;
import dev.weir.tools.io.Reading;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * The simulated meters, numbered from 0. Every property of a meter is a function of the seed.
 *
 * @param skew the extra fraction of meters that are in partition 0 and on feeder 1
 * @param usesDefaultPartitioner whether the other meters are in the partition that Kafka's producer
 *     chooses for their key, instead of a random one
 */
public record Fleet(
    int meterCount, int partitionCount, long seed, double skew, boolean usesDefaultPartitioner) {
  private static final long FIRST_METER_ID = 1L << 40;
  private static final int RANDOM_ID_BITS = 14;
  private static final int MEAN_FEEDER_SIZE = 1200;
  private static final long LOAD_PERIOD_MILLIS = 120_000;

  /** Separates the random choices that are made for one meter. */
  enum Choice {
    ID,
    PARTITION,
    FEEDER,
    SKEW,
    FEEDER_LOAD,
    ENERGY,
    ORDER,
    DELAY,
    DAMAGE,
    HISTORY,
    STORM
  }

  public Fleet {
    if (meterCount < 1)
      throw new ConfigurationException("meters=%d must be at least 1".formatted(meterCount));
    if (partitionCount < 1 || partitionCount > 10_000) {
      throw new ConfigurationException(
          "partitions=%d must be from 1 to 10000".formatted(partitionCount));
    }
    checkFraction("skew", skew);
  }

  public Fleet(int meterCount, int partitionCount, long seed, double skew) {
    this(meterCount, partitionCount, seed, skew, false);
  }

  /** Returns the key of a meter's Kafka records. */
  static byte[] encodeKey(long meterId) {
    return Long.toString(meterId).getBytes(StandardCharsets.UTF_8);
  }

  static void checkFraction(String name, double value) {
    if (!(value >= 0 && value <= 1))
      throw new ConfigurationException("%s=%s must be from 0 to 1".formatted(name, value));
  }

  /** Returns a sparse id, so that no store can treat ids as array indexes. */
  public long computeMeterId(int meter) {
    return FIRST_METER_ID
        + ((long) meter << RANDOM_ID_BITS)
        + (computeHash(Choice.ID, meter) >>> (Long.SIZE - RANDOM_ID_BITS));
  }

  /** Returns the meter that has {@code meterId}, or -1. */
  public int findMeter(long meterId) {
    long meter = (meterId - FIRST_METER_ID) >> RANDOM_ID_BITS;
    return meter >= 0 && meter < meterCount && computeMeterId((int) meter) == meterId
        ? (int) meter
        : -1;
  }

  /** Returns an id from 1 to {@link #countFeeders}. Feeders with low ids are much larger. */
  public int computeFeederId(int meter) {
    double position = Hashes.toFraction(computeHash(Choice.FEEDER, meter));
    return isSkewed(meter) ? 1 : 1 + (int) (position * position * countFeeders());
  }

  public int countFeeders() {
    return Math.ceilDiv(meterCount, MEAN_FEEDER_SIZE);
  }

  /**
   * Returns about 1 kW for 15 s. A feeder's load changes every 2 minutes; one meter in 16 exports.
   */
  public int computeEnergyMilliwh(int meter, int feederId, long timestamp) {
    long feederLoad =
        Hashes.addValue(computeHash(Choice.FEEDER_LOAD, feederId), timestamp / LOAD_PERIOD_MILLIS);
    long meterLoad = Hashes.addValue(computeHash(Choice.ENERGY, meter), timestamp);
    int energy =
        (int) ((2_000 + 16_000 * Hashes.toFraction(feederLoad)) * Hashes.toFraction(meterLoad));
    return meter % 16 == 15 ? -energy : energy;
  }

  Reading createReading(int meter, long timestamp, long receivedAt) {
    int feederId = computeFeederId(meter);
    return new Reading(
        computeMeterId(meter),
        feederId,
        timestamp,
        receivedAt,
        computeEnergyMilliwh(meter, feederId, timestamp));
  }

  /** Returns the meters of each of {@code partitions}, in ascending order. */
  Map<Integer, int[]> listMeters(List<Integer> partitions) {
    IntStream.@Nullable Builder[] builders = new IntStream.Builder[partitionCount];
    partitions.forEach(partition -> builders[partition] = IntStream.builder());
    for (int meter = 0; meter < meterCount; meter++) {
      IntStream.Builder builder = builders[computePartition(meter)];
      if (builder != null) builder.add(meter);
    }
    return partitions.stream()
        .collect(
            Collectors.toMap(
                partition -> partition,
                partition -> Objects.requireNonNull(builders[partition]).build().toArray()));
  }

  @SuppressWarnings("EnumOrdinal") // The order of the choices is part of what a seed means.
  long computeHash(Choice choice, long index) {
    return Hashes.addValue(seed * 0xD6E8_FEB8_6659_FD93L + ((long) choice.ordinal() << 56), index);
  }

  private int computePartition(int meter) {
    if (isSkewed(meter)) return 0;
    return usesDefaultPartitioner
        ? Utils.toPositive(Utils.murmur2(encodeKey(computeMeterId(meter)))) % partitionCount
        : (int) (Hashes.toFraction(computeHash(Choice.PARTITION, meter)) * partitionCount);
  }

  private boolean isSkewed(int meter) {
    return skew > 0 && Hashes.toFraction(computeHash(Choice.SKEW, meter)) < skew;
  }
}
