package dev.weir.tools.load;

import dev.weir.tools.verify.Rules;
import java.time.ZoneId;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The windows or the totals that the readings of a {@link History} add up to. */
sealed interface HistoryRows {
  List<String> WINDOW_FIELD_NAMES =
      List.of(
          "meter_id",
          "window_start",
          "revision",
          "import_milliwh",
          "export_milliwh",
          "reading_count",
          "reading_mask");
  List<String> TOTALS_FIELD_NAMES =
      List.of(
          "meter_id",
          "period",
          "import_milliwh",
          "peak_import_milliwh",
          "export_milliwh",
          "reading_count");

  History history();

  int countRowsPerMeter();

  /** Overwrites {@code fields}, which are in the order of the field names. */
  void computeFields(int meter, int rowIndex, long[] fields);

  static HistoryRows createWindows(History history) {
    return new WindowRows(
        history,
        groupRounds(
            history, round -> history.schedule().computeTimestamp(round) / History.WINDOW_MILLIS));
  }

  static HistoryRows createTotals(History history, ZoneId timeZone) {
    List<Rules.Tariff> tariffs =
        IntStream.range(0, history.roundCount())
            .mapToObj(
                round -> Rules.computeTariff(history.schedule().computeTimestamp(round), timeZone))
            .toList();
    return new TotalsRows(
        history, groupRounds(history, round -> tariffs.get(round).period()), tariffs);
  }

  private static List<int[]> groupRounds(History history, IntToLongFunction keyFunction) {
    return IntStream.range(0, history.roundCount())
        .boxed()
        .collect(Collectors.groupingBy(keyFunction::applyAsLong, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(rounds -> rounds.stream().mapToInt(Integer::intValue).toArray())
        .toList();
  }

  /** Every window has only its revision 0. */
  record WindowRows(History history, List<int[]> roundsByRow) implements HistoryRows {
    @Override
    public int countRowsPerMeter() {
      return roundsByRow.size();
    }

    @Override
    public void computeFields(int meter, int rowIndex, long[] fields) {
      Fleet fleet = history.fleet();
      int feederId = fleet.computeFeederId(meter);
      int[] rounds = roundsByRow.get(rowIndex);
      long firstTimestamp = history.schedule().computeTimestamp(rounds[0]);
      long windowStart = firstTimestamp - firstTimestamp % History.WINDOW_MILLIS;
      long importMilliwh = 0;
      long exportMilliwh = 0;
      long readingMask = 0;
      for (int round : rounds) {
        long timestamp = history.schedule().computeTimestamp(round);
        int energyMilliwh = fleet.computeEnergyMilliwh(meter, feederId, timestamp);
        importMilliwh += Math.max(energyMilliwh, 0);
        exportMilliwh += Math.max(-energyMilliwh, 0);
        readingMask |= 1L << ((timestamp - windowStart) / Schedule.READING_MILLIS);
      }
      fields[0] = fleet.computeMeterId(meter);
      fields[1] = windowStart;
      fields[2] = 0;
      fields[3] = importMilliwh;
      fields[4] = exportMilliwh;
      fields[5] = rounds.length;
      fields[6] = readingMask;
    }
  }

  /** The field {@code period} is the number {@code YYYYMM}. */
  record TotalsRows(History history, List<int[]> roundsByRow, List<Rules.Tariff> tariffsByRound)
      implements HistoryRows {
    @Override
    public int countRowsPerMeter() {
      return roundsByRow.size();
    }

    @Override
    public void computeFields(int meter, int rowIndex, long[] fields) {
      Fleet fleet = history.fleet();
      int feederId = fleet.computeFeederId(meter);
      int[] rounds = roundsByRow.get(rowIndex);
      long importMilliwh = 0;
      long peakImportMilliwh = 0;
      long exportMilliwh = 0;
      for (int round : rounds) {
        int energyMilliwh =
            fleet.computeEnergyMilliwh(meter, feederId, history.schedule().computeTimestamp(round));
        importMilliwh += Math.max(energyMilliwh, 0);
        if (tariffsByRound.get(round).isPeak()) peakImportMilliwh += Math.max(energyMilliwh, 0);
        exportMilliwh += Math.max(-energyMilliwh, 0);
      }
      fields[0] = fleet.computeMeterId(meter);
      fields[1] = tariffsByRound.get(rounds[0]).period();
      fields[2] = importMilliwh;
      fields[3] = peakImportMilliwh;
      fields[4] = exportMilliwh;
      fields[5] = rounds.length;
    }
  }
}
