package dev.weir.tools.verify;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.io.Row;
import dev.weir.tools.io.RowStream;
import dev.weir.tools.io.SinkOutput;
import dev.weir.tools.io.VerificationException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Checks answers of the read {@code meter} against the rows that were published up to the
 * checkpoint that each names. An open window has no row, so it must only be open in the output too.
 */
public final class ReadChecker {
  /** {@code firstTime} and {@code lastTime} bound the starts of the windows that it must have. */
  private record Answer(
      long checkpoint, long firstTime, long lastTime, boolean isTruncated, List<Row> rows) {}

  private record PublishedRow(Row row, long checkpoint) {}

  private final Map<Long, List<Answer>> answersByMeter = new HashMap<>();

  /** Most rows recur in many answers. */
  private final Map<Long, Row> rowsByHash = new HashMap<>();

  /**
   * Adds JSON Lines of answers, each with the {@code key}, {@code from} and {@code to} of its read.
   */
  public void recordFile(Path file) throws IOException {
    ObjectMapper mapper = new ObjectMapper();
    try (BufferedReader lines = Files.newBufferedReader(file)) {
      for (String line; (line = lines.readLine()) != null; ) {
        try {
          JsonNode read = mapper.readTree(line);
          recordAnswer(
              read.required("key").longValue(),
              read.required("checkpoint").longValue(),
              Instant.parse(read.required("from").asText()).toEpochMilli(),
              Instant.parse(read.required("to").asText()).toEpochMilli(),
              read.required("value"));
        } catch (JsonProcessingException | IllegalArgumentException | DateTimeException _) {
          throw new VerificationException("malformed read " + line);
        }
      }
    }
  }

  /** Adds the answer to a read of the windows from {@code firstTime} to {@code lastTime}. */
  public synchronized void recordAnswer(
      long meterId, long checkpoint, long firstTime, long lastTime, JsonNode value) {
    List<Row> rows = new ArrayList<>();
    for (JsonNode bill : value.required("bills")) {
      rows.add(
          createRow(
              RowStream.BILLING,
              bill.required("meter_id").longValue(),
              Long.parseLong(bill.required("period").asText().replace("-", "")),
              bill));
    }
    for (JsonNode window : value.required("windows")) {
      long start = Instant.parse(window.required("window_start").asText()).toEpochMilli();
      if (!window.required("revision").isNull() && start >= firstTime && start <= lastTime)
        rows.add(createRow(RowStream.USAGE, meterId, start, window));
    }
    answersByMeter
        .computeIfAbsent(meterId, _ -> new ArrayList<>())
        .add(
            new Answer(
                checkpoint, firstTime, lastTime, value.required("truncated").asBoolean(), rows));
  }

  private Row createRow(RowStream stream, long meterId, long secondKey, JsonNode fields) {
    long[] values = new long[stream.getFieldNames().size()];
    values[0] = meterId;
    values[1] = secondKey;
    for (int index = 2; index < values.length; index++)
      values[index] = fields.required(stream.getFieldNames().get(index)).longValue();
    Row row = new Row(stream, values);
    return rowsByHash.computeIfAbsent(row.computeHash(), _ -> row);
  }

  /** Returns the number of answers, or throws a {@link VerificationException}. */
  public long checkAnswers(OutputReader output) throws IOException {
    return checkAnswers(List.of(new SinkOutput(output)));
  }

  /** Some sink must have each answer's checkpoint. A stream is compared if its own sink has it. */
  public synchronized long checkAnswers(List<SinkOutput> sinks) throws IOException {
    Set<Long> checkpoints = new HashSet<>();
    for (SinkOutput sink : sinks) checkpoints.addAll(compareSink(sink));
    List<Answer> answers = answersByMeter.values().stream().flatMap(List::stream).toList();
    for (Answer answer : answers) {
      if (!checkpoints.contains(answer.checkpoint())) {
        throw new VerificationException(
            "a read named checkpoint=%d, which has no commit record"
                .formatted(answer.checkpoint()));
      }
    }
    return answers.size();
  }

  /** Returns the checkpoints of the sink's commit records. */
  private Set<Long> compareSink(SinkOutput sink) throws IOException {
    List<Commit> commits = sink.reader().readCommits();
    Set<Long> checkpoints = commits.stream().map(Commit::checkpoint).collect(Collectors.toSet());
    Set<RowStream> streams = EnumSet.of(RowStream.BILLING, RowStream.USAGE);
    streams.retainAll(sink.streams());
    Map<Long, List<PublishedRow>> rowsByMeter =
        readRows(sink.reader().listSplits(commits, streams));
    for (Map.Entry<Long, List<Answer>> meter : answersByMeter.entrySet()) {
      List<PublishedRow> rows = rowsByMeter.getOrDefault(meter.getKey(), List.of());
      for (Answer answer : meter.getValue()) {
        if (!checkpoints.contains(answer.checkpoint())) continue;
        for (RowStream stream : streams)
          compareRows(meter.getKey(), answer, stream, rows, sink.reader().keepsOnlyLatestBilling());
      }
    }
    return checkpoints;
  }

  /** Returns the rows of the meters that were read, in the order of their checkpoints. */
  private Map<Long, List<PublishedRow>> readRows(List<OutputReader.Split> splits) {
    Map<Long, List<PublishedRow>> rowsByMeter = new ConcurrentHashMap<>();
    answersByMeter.keySet().forEach(meterId -> rowsByMeter.put(meterId, new ArrayList<>()));
    splits.parallelStream().forEach(split -> scanSplit(split, rowsByMeter));
    // The sort is stable, and a key's rows of one checkpoint are in one split.
    rowsByMeter
        .values()
        .forEach(rows -> rows.sort(Comparator.comparingLong(PublishedRow::checkpoint)));
    return rowsByMeter;
  }

  private static void scanSplit(
      OutputReader.Split split, Map<Long, List<PublishedRow>> rowsByMeter) {
    try {
      split.scanRows(
          (row, checkpoint) -> {
            List<PublishedRow> rows = rowsByMeter.get(row.getValue(0));
            if (rows == null) return;
            synchronized (rows) {
              rows.add(new PublishedRow(row, checkpoint));
            }
          });
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void compareRows(
      long meterId,
      Answer answer,
      RowStream stream,
      List<PublishedRow> published,
      boolean keepsOnlyLatestBilling) {
    SortedMap<Long, Row> actual = new TreeMap<>();
    for (Row row : answer.rows()) {
      if (row.getStream() == stream) actual.put(row.getValue(1), row);
    }
    SortedMap<Long, Row> expected = new TreeMap<>();
    for (PublishedRow entry : published) {
      long key = entry.row().getValue(1);
      if (entry.row().getStream() != stream
          || (stream == RowStream.USAGE && (key < answer.firstTime() || key > answer.lastTime())))
        continue;
      if (entry.checkpoint() <= answer.checkpoint()) expected.put(key, entry.row());
      else if (stream == RowStream.BILLING && keepsOnlyLatestBilling) actual.remove(key);
    }
    if (answer.isTruncated() && stream == RowStream.USAGE)
      expected = expected.tailMap(actual.isEmpty() ? Long.MAX_VALUE : actual.firstKey());
    if (listHashes(actual).equals(listHashes(expected))) return;
    throw new VerificationException(
        "the read of meter_id=%d at checkpoint=%d has %s; expected the published rows %s"
            .formatted(meterId, answer.checkpoint(), actual.values(), expected.values()));
  }

  private static List<Long> listHashes(SortedMap<Long, Row> rows) {
    return rows.values().stream().map(Row::computeHash).toList();
  }
}
