package dev.weir.benchmarks.alignment;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.weir.benchmarks.alignment.job.CounterEvent;
import dev.weir.benchmarks.alignment.job.CounterJob;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.OutputReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** {@link CounterJob} at {@code rate} events per second, with further {@code flags}. */
record CounterLoad(int partitionCount, int rate, double hotFraction, List<String> flags)
    implements Load {
  private static final ObjectReader JSON = new ObjectMapper().readerFor(JsonNode.class);

  CounterLoad(int partitionCount, int rate, double hotFraction, String... flags) {
    this(partitionCount, rate, hotFraction, List.of(flags));
  }

  @Override
  public String getJobName() {
    return CounterJob.NAME;
  }

  @Override
  public List<String> createJobFlags() {
    String partitionRate = Integer.toString(rate / partitionCount);
    List<String> allFlags = new ArrayList<>(flags);
    allFlags.add("--partitions=" + partitionCount);
    allFlags.add("--hot-fraction=" + hotFraction);
    allFlags.add("--rates=" + String.join(",", Collections.nCopies(partitionCount, partitionRate)));
    return allFlags;
  }

  /** Compares the sums of the rows' hashes, for each commit and stream. */
  @Override
  public Map<String, Object> verifyOutput(Path outputDirectory) throws IOException {
    List<Commit> commits = OutputReader.openOutput(outputDirectory.toString(), null).readCommits();
    long[] offsets = new long[partitionCount];
    long[] eventCounts = new long[CounterEvent.KEY_COUNT];
    long[] offsetSums = new long[CounterEvent.KEY_COUNT];
    for (Commit commit : commits) {
      BitSet changedKeys = new BitSet();
      long eventDigest = 0;
      for (int partition = 0; partition < offsets.length; partition++) {
        for (; offsets[partition] < commit.getOffset(partition); offsets[partition]++) {
          int key =
              (int) CounterEvent.createEvent(partition, offsets[partition], hotFraction).key();
          changedKeys.set(key);
          eventCounts[key]++;
          offsetSums[key] += offsets[partition];
          eventDigest += hashRow(key, partition, offsets[partition]);
        }
      }
      Path directory = outputDirectory.resolve("checkpoint-%012d".formatted(commit.checkpoint()));
      checkStream(
          directory.resolve("totals"),
          "event_count",
          "offset_sum",
          changedKeys.stream()
              .mapToLong(key -> hashRow(key, eventCounts[key], offsetSums[key]))
              .sum());
      checkStream(
          directory.resolve("events"),
          "partition",
          "offset",
          flags.contains("--emit-events=true") ? eventDigest : 0);
    }
    return Map.of("verified_records", commits.getLast().sumOffsets());
  }

  private static void checkStream(
      Path directory, String secondColumn, String thirdColumn, long expectedDigest)
      throws IOException {
    long digest = 0;
    try (Stream<Path> files = Files.exists(directory) ? Files.list(directory) : Stream.empty()) {
      for (Path file : files.toList()) {
        try (MappingIterator<JsonNode> rows = JSON.readValues(file.toFile())) {
          while (rows.hasNext()) {
            JsonNode row = rows.next();
            digest +=
                hashRow(
                    row.required("key").asLong(),
                    row.required(secondColumn).asLong(),
                    row.required(thirdColumn).asLong());
          }
        }
      }
    }
    if (digest != expectedDigest)
      throw new IOException("The rows in " + directory + " differ from the expected ones");
  }

  private static long hashRow(long first, long second, long third) {
    return CounterEvent.mixBits(CounterEvent.mixBits(CounterEvent.mixBits(first) + second) + third);
  }
}
