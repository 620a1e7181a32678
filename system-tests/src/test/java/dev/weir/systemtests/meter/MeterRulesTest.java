package dev.weir.systemtests.meter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.tools.io.RowStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each rule of docs/meter-job.md on both sides of its boundary, with rows that were computed by
 * hand.
 */
class MeterRulesTest extends FileJobFixture {
  @Test
  void rejectsFieldsOutOfRange() throws Exception {
    long firstTime = parseTime("2000-01-01T00:00:00Z");
    long endTime = parseTime("2100-01-01T00:00:00Z");
    writeCsvPartition(
        0,
        formatReading(1, firstTime, firstTime, 100_000_000),
        formatReading(Long.MAX_VALUE, firstTime, firstTime, -100_000_000),
        formatReading(2, firstTime, firstTime, 0),
        formatHeartbeat(firstTime),
        formatReading(3, firstTime, firstTime, 100_000_001),
        formatReading(3, firstTime, firstTime, -100_000_001),
        formatReading(0, firstTime, firstTime, 1),
        "3,0,%d,%d,1".formatted(firstTime, firstTime),
        formatReading(3, firstTime - 15 * SECOND, firstTime, 1),
        formatReading(3, firstTime, firstTime - 1, 1),
        formatReading(
            3, firstTime + 1, firstTime + 9 * HOUR, 1), // Invalid, so its clock is no jump.
        "3,1,%d,%d,".formatted(firstTime, firstTime),
        ",,,,");
    writeCsvPartition(
        1,
        formatReading(4, endTime - 15 * SECOND, endTime - 1, 7),
        formatReading(5, endTime, endTime - 1, 1),
        formatReading(5, endTime - 15 * SECOND, endTime, 1));

    runAndVerifyJob();

    assertThat(readValues(RowStream.BILLING))
        .containsExactlyInAnyOrder(
            "1 2000-01 100000000 0 0 1",
            Long.MAX_VALUE + " 2000-01 0 0 100000000 1",
            "2 2000-01 0 0 0 1",
            "4 2099-12 7 0 0 1");
    assertThat(readValues(RowStream.REJECTED))
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(
                    IntStream.rangeClosed(4, 12).mapToObj(offset -> "0 " + offset + " invalid"),
                    Stream.of("1 1 invalid", "1 2 invalid"))
                .toList());
  }

  @Test
  void readsEveryFormOfTextRecord() throws Exception {
    writeInputFile(
        "0.csv",
        "\uFEFF Energy_MilliWh ,note,RECEIVED_AT,timestamp,feeder_id,\"meter_id\"\r\n"
            + "\"5\",\"a,\"\"b\", %d ,%d,1,1\r\n\r\n".formatted(START, START)
            + "5,,%d,%d,1\r\n".formatted(START, START)
            + "5.5,,%d,%d,1,2".formatted(START, START));
    String times = "\"feeder_id\":1,\"timestamp\":%d,\"received_at\":%d".formatted(START, START);
    writeInputFile(
        "1.jsonl",
        String.join(
            "\n",
            "{\"meter_id\":\"3\",\"energy_milliwh\":\"-6\",\"other\":{\"meter_id\":[]},"
                + times
                + "}",
            "",
            "{\"received_at\":" + START + "}",
            "{\"meter_id\":4,\"energy_milliwh\":null," + times + "}",
            "{\"meter_id\":4,\"energy_milliwh\":1.5," + times + "}",
            "{\"meter_id\":4,\"meter_id\":4,\"energy_milliwh\":1," + times + "}",
            "{\"meter_id\":0,\"received_at\":" + START + "}"));

    runAndVerifyJob();

    assertThat(readValues(RowStream.BILLING))
        .containsExactly("1 2027-01 5 0 0 1", "3 2027-01 0 0 6 1");
    assertThat(readValues(RowStream.REJECTED))
        .containsExactlyInAnyOrder(
            "0 1 invalid",
            "0 2 invalid",
            "1 2 invalid",
            "1 3 invalid",
            "1 4 invalid",
            "1 5 invalid");
  }

  @Test
  void matchesJsonNamesAndRejectsHeartbeatThatMayBeReading() throws Exception {
    String reading = "'Feeder Id':1,'timestamp':%d,'energyMilliwh':5,'meterId':".formatted(START);
    String heartbeat = "{'receivedAt':" + START;
    writeInputFile(
        "0.jsonl",
        String.join(
                "\n",
                heartbeat + ",'note':'a','other':null}",
                heartbeat + ",'tags':[]," + reading + "1}",
                heartbeat + ",'payload':{" + reading + "2}}",
                heartbeat + ",'tags':[]}",
                heartbeat + ",'meter_id':null,'feeder_id':null}",
                heartbeat + ",'meter_id':3," + reading + "3}",
                heartbeat + "}",
                heartbeat + ",'device':4,'line':1,'interval_start':0,'energy':5}")
            .replace('\'', '"'));

    runAndVerifyJob();

    assertThat(readValues(RowStream.BILLING)).containsExactly("1 2027-01 5 0 0 1");
    assertThat(readValues(RowStream.REJECTED))
        .containsExactlyInAnyOrder(
            "0 0 invalid",
            "0 2 invalid",
            "0 3 invalid",
            "0 4 invalid",
            "0 5 invalid",
            "0 7 invalid");
  }

  @Test
  void acceptsHeartbeatWithDeclaredFieldsUnlessOneIsAnEnvelope() throws Exception {
    String heartbeat = "{'receivedAt':" + START;
    writeInputFile(
        "0.jsonl",
        String.join(
                "\n",
                "\ufeff" + heartbeat + ",'traceId':'a','tags':[{'received_at':1}]}",
                heartbeat + ",'trace_id':'a','device':1}",
                heartbeat + ",'tags':[{'meter_id':1}]}",
                heartbeat + ",'\\ud800\\n':1}")
            .replace('\'', '"'));

    runAndVerifyJob("--heartbeat-fields=trace_id,tags");

    assertThat(readValues(RowStream.REJECTED))
        .containsExactlyInAnyOrder("0 1 invalid", "0 2 invalid", "0 3 invalid");
  }

  @Test
  void rejectsFutureExpiredAndDuplicateReadings() throws Exception {
    long expiry = START + WINDOW + HOUR + 30 * SECOND;
    writeCsvPartition(
        0,
        formatReading(1, START + 5 * MINUTE, START - 1, 1),
        formatReading(1, START + 5 * MINUTE, START, 2),
        formatReading(1, START + 5 * MINUTE, START, 4),
        formatHeartbeat(START + HOUR),
        formatHeartbeat(expiry - MINUTE - 1), // Confirms the jump, and starts another run.
        formatReading(1, START + 5 * MINUTE, expiry - 1, 8),
        formatReading(1, START, expiry - 1, 16),
        formatReading(1, START + 15 * SECOND, expiry, 32),
        formatReading(
            1,
            START,
            expiry - 1,
            64)); // The clock does not go back, and expiry precedes deduplication.

    runAndVerifyJob("--retention", "1h");

    assertThat(readValues(RowStream.REJECTED))
        .containsExactlyInAnyOrder(
            "0 0 future", "0 2 duplicate", "0 5 duplicate", "0 7 expired", "0 8 expired");
    assertThat(readValues(RowStream.BILLING)).containsExactly("1 2027-01 18 0 0 2");
  }

  @Test
  void revisesWindowForEachLateReading() throws Exception {
    long closing = START + WINDOW + 30 * SECOND;
    writeCsvPartition(
        0,
        formatReading(1, START + WINDOW - 15 * SECOND, closing - 1, 1),
        formatReading(1, START + WINDOW, closing - 1, 2),
        formatReading(1, START, closing - 1, -4),
        formatReading(1, START + 15 * SECOND, closing, 8),
        formatReading(1, START + 30 * SECOND, closing - 1, 16),
        formatReading(2, START, closing, 32));
    writeCsvPartition(
        1, formatReading(3, START, START, 64)); // Lateness follows the reading's own partition.

    runAndVerifyJob();

    List<String> rows = readValues(RowStream.USAGE);
    assertThat(rows)
        .filteredOn(row -> row.startsWith("1 " + START))
        .containsExactly(
            "1 " + START + " 0 1 4 2", "1 " + START + " 1 9 4 3", "1 " + START + " 2 25 4 4");
    assertThat(rows)
        .hasSize(6)
        .contains(
            "1 " + (START + WINDOW) + " 0 2 0 1",
            "2 " + START + " 1 32 0 1",
            "3 " + START + " 0 64 0 1");
  }

  @Test
  void raisesAndClearsAlarmsAtTheirLimits() throws Exception {
    // A load of 600 W is 10,000 mWh in a minute.
    long[] energies = {10_016, 10_017, 9_017, 9_016, -10_000, -10_001, -9_001, 0};
    List<String> lines = new ArrayList<>();
    for (int minute = 0; minute < energies.length; minute++) {
      long timestamp = START + minute * MINUTE;
      lines.add(formatReading(1, timestamp, timestamp, energies[minute]));
    }
    long lastMinute = START + 20 * MINUTE;
    lines.add(formatHeartbeat(lastMinute));
    lines.add("2,2,%d,%d,600".formatted(lastMinute, lastMinute + 90 * SECOND - 1));
    lines.add("2,2,%d,%d,9000".formatted(lastMinute, lastMinute + 90 * SECOND - 1)); // A duplicate.
    lines.add(
        "2,2,%d,%d,9000"
            .formatted(
                lastMinute + 15 * SECOND, lastMinute + 90 * SECOND)); // The minute has closed.
    writeCsvPartition(0, lines.toArray(String[]::new));
    writeCsvPartition(1, "3,2,%d,%d,400".formatted(lastMinute + 45 * SECOND, lastMinute));
    Path limits = Files.writeString(directory.resolve("limits.csv"), "feeder_id,limit_w\n2,59\n");

    runAndVerifyJob("--feeder-limit-w", 600, "--feeder-limits", limits);

    assertThat(readValues(RowStream.ALARMS))
        .containsExactlyInAnyOrder(
            "1 " + (START + MINUTE) + " raised 601",
            "1 " + (START + 3 * MINUTE) + " cleared 540",
            "1 " + (START + 5 * MINUTE) + " raised -601",
            "1 " + (START + 7 * MINUTE) + " cleared 0",
            "2 " + lastMinute + " raised 60");
  }

  @Test
  void raisesAlarmDespiteStrayClockAndFollowsConfirmedGap() throws Exception {
    long gapEnd = START + 2 * WINDOW;
    writeCsvPartition(
        0,
        formatReading(1, START, START, 1),
        formatReading(2, START, START + 55 * MINUTE, 1), // Ahead, so the clock stays.
        formatReading(1, START + MINUTE, START + MINUTE, 20_000),
        formatReading(3, START, gapEnd, 2),
        formatReading(4, START, gapEnd + MINUTE - 1, 4),
        formatReading(5, START, gapEnd + MINUTE, 8)); // Confirms the gap, and so is late.

    runAndVerifyJob("--feeder-limit-w", 600, "--clock-confirmation=1m");

    assertThat(readValues(RowStream.ALARMS))
        .containsExactly("1 " + (START + MINUTE) + " raised 1200");
    assertThat(readValues(RowStream.USAGE))
        .contains("4 " + START + " 0 4 0 1", "5 " + START + " 1 8 0 1");
  }

  @Test
  void followsLocalPeakHoursAcrossDaylightSaving() throws Exception {
    // London changes to summer time on Sunday 2027-03-28, and back on Sunday 2027-10-31.
    List<String> peakTimes =
        List.of(
            "03-26T16:00:00",
            "03-26T18:59:45",
            "03-29T15:00:00",
            "03-29T17:59:45",
            "10-29T15:00:00",
            "11-01T18:59:45");
    List<String> otherTimes =
        List.of(
            "03-26T15:59:45",
            "03-26T19:00:00",
            "03-27T17:00:00",
            "03-28T17:00:00",
            "03-29T14:59:45",
            "03-29T18:00:00",
            "10-29T18:00:00",
            "11-01T15:59:45");
    List<String> expectedRows = new ArrayList<>();
    List<String> times = Stream.concat(peakTimes.stream(), otherTimes.stream()).toList();
    for (int index = 0; index < times.size(); index++) {
      long timestamp = parseTime("2027-" + times.get(index) + "Z");
      writeCsvPartition(index, formatReading(index + 1, timestamp, timestamp, 5));
      expectedRows.add(
          "%d 2027-%s 5 %d 0 1"
              .formatted(
                  index + 1, times.get(index).substring(0, 2), index < peakTimes.size() ? 5 : 0));
    }

    runAndVerifyJob();

    assertThat(readValues(RowStream.BILLING)).containsExactlyInAnyOrderElementsOf(expectedRows);
  }

  @ParameterizedTest
  @CsvSource({
    "Europe/London, 2027-03-31T23:00:00Z, 2027-03, 2027-04",
    "Asia/Kathmandu, 2028-02-29T18:15:00Z, 2028-02, 2028-03",
    "-17:53, 2028-01-01T17:53:00Z, 2027-12, 2028-01"
  })
  void splitsBillingAtLocalMonthEnd(
      String timeZone, String monthEndText, String firstPeriod, String secondPeriod)
      throws Exception {
    long monthEnd = parseTime(monthEndText);
    long lastAccepted = monthEnd + 3 * HOUR + 30 * SECOND - 1;
    writeCsvPartition(
        0,
        formatReading(1, monthEnd - 15 * SECOND, monthEnd, 1),
        formatReading(1, monthEnd, monthEnd, 2),
        formatReading(1, monthEnd - 30 * SECOND, monthEnd, 4),
        formatReading(2, monthEnd, monthEnd, 8),
        formatHeartbeat(lastAccepted - MINUTE),
        formatReading(1, monthEnd - 45 * SECOND, lastAccepted, 16),
        formatReading(2, monthEnd - 45 * SECOND, lastAccepted, 32));

    runAndVerifyJob("--time-zone=" + timeZone, "--retention=3h", "--max-clock-jump=1d");

    assertThat(readValues(RowStream.BILLING))
        .containsExactly(
            "1 " + firstPeriod + " 21 0 0 3",
            "1 " + secondPeriod + " 2 0 0 1",
            "2 " + firstPeriod + " 32 0 0 1",
            "2 " + secondPeriod + " 8 0 0 1");
  }

  @Test
  void countsEachTimestampOfMovedMeterOnce() throws Exception {
    // Both partitions have every timestamp, in opposite orders; it is late in one and on time in
    // the other.
    writeCsvPartition(
        0,
        LongStream.range(0, 60)
            .mapToObj(index -> formatReading(1, START + index * 15 * SECOND, START + HOUR, 1))
            .toArray(String[]::new));
    writeCsvPartition(
        1,
        LongStream.range(0, 60)
            .mapToObj(
                index -> formatReading(1, START + (59 - index) * 15 * SECOND, START + WINDOW, 1))
            .toArray(String[]::new));

    runJob().assertSuccess();

    assertThat(readValues(RowStream.BILLING)).containsExactly("1 2027-01 60 0 0 60");
    assertThat(readValues(RowStream.REJECTED))
        .hasSize(60)
        .allMatch(row -> row.endsWith("duplicate"));
    assertThat(readValues(RowStream.USAGE)).last().asString().endsWith(" 60 0 60");
  }
}
