package dev.weir.tools.io;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A commit record. {@code offsets} holds the next unread offset of each partition that the job
 * knew, and {@code startOffsets} the first offset that it read of each, unless that is 0. {@code
 * isComplete} is null in the records of releases without that field, and so is {@code watermark},
 * which is also null if it is infinite.
 */
public record Commit(
    long checkpoint,
    List<Long> offsets,
    Set<Integer> finished,
    Map<Integer, Long> startOffsets,
    String jobId,
    @Nullable Boolean isComplete,
    @Nullable Long watermark,
    List<Advance> advances,
    boolean hasErasures) {
  /** An idle partition's clock was raised before its record at {@code offset}. */
  public record Advance(int partition, long offset, long clock) {}

  private static final ObjectMapper JSON = new ObjectMapper();

  public Commit(long checkpoint, List<Long> offsets, Set<Integer> finished) {
    this(checkpoint, offsets, finished, Map.of(), "", null, null, List.of(), false);
  }

  public static Commit parseJson(byte[] json) {
    try {
      JsonNode root = JSON.readTree(json);
      List<Long> offsets = new ArrayList<>();
      for (int partition = 0; partition < root.required("offsets").size(); partition++) {
        offsets.add(readInteger(root.path("offsets").path(Integer.toString(partition))));
      }
      Set<Integer> finished = new TreeSet<>();
      root.required("finished").forEach(partition -> finished.add((int) readInteger(partition)));
      Map<Integer, Long> startOffsets = new TreeMap<>();
      for (Map.Entry<String, JsonNode> start : root.path("start_offsets").properties())
        startOffsets.put(Integer.valueOf(start.getKey()), readInteger(start.getValue()));
      List<Advance> advances = new ArrayList<>();
      for (JsonNode advance : root.path("advances"))
        advances.add(
            new Advance(
                Integer.parseInt(advance.path("partition").asText()),
                readInteger(advance.path("offset")),
                readInteger(advance.path("clock"))));
      JsonNode complete = root.get("complete");
      if (complete != null && !complete.isBoolean())
        throw new IllegalArgumentException("expected a boolean");
      return new Commit(
          readInteger(root.path("checkpoint")),
          offsets,
          finished,
          startOffsets,
          root.path("job_id").asText(),
          complete == null ? null : complete.booleanValue(),
          root.has("watermark") ? readInteger(root.path("watermark")) : null,
          advances,
          root.has("erasures"));
    } catch (IOException | IllegalArgumentException _) {
      throw new VerificationException(
          "malformed commit record " + new String(json, StandardCharsets.UTF_8));
    }
  }

  public boolean hasPartition(int partition) {
    return partition < offsets.size();
  }

  /** Returns 0 for a partition that the job did not know yet. */
  public long getOffset(int partition) {
    return hasPartition(partition) ? offsets.get(partition) : 0;
  }

  public long sumOffsets() {
    return offsets.stream().mapToLong(Long::longValue).sum();
  }

  private static long readInteger(JsonNode node) {
    if (!node.isIntegralNumber()) throw new IllegalArgumentException("expected an integer");
    return node.longValue();
  }
}
