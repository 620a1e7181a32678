package dev.weir.runtime.network;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.read.TimeRange;
import dev.weir.runtime.read.ReadCall;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The path and the query of a read. An invalid part is an {@link IllegalArgumentException}. */
final class ReadTarget {
  private static final Pattern PATH_PATTERN =
      Pattern.compile("/api/v1/jobs/([^/]{1,256})/reads/([^/]{1,256})");
  private static final Set<String> PARAMETER_NAMES =
      Set.of("key", "from", "to", "min_checkpoint", "job_id");
  private static final int MAX_PARAMETER_COUNT = 16;

  private final Matcher path;
  private final Map<String, List<String>> parameters;

  ReadTarget(String target) {
    QueryStringDecoder decoder =
        QueryStringDecoder.builder()
            .charset(ISO_8859_1)
            .semicolonIsNormalChar(true)
            .maxParams(MAX_PARAMETER_COUNT)
            .build(target);
    path = PATH_PATTERN.matcher(decoder.path());
    parameters = decoder.parameters();
  }

  boolean isRead() {
    return path.matches();
  }

  /** Requires {@link #isRead}. A misspelled parameter would weaken the read, so it is refused. */
  ReadCall parseCall() {
    if (!PARAMETER_NAMES.containsAll(parameters.keySet())) {
      throw new IllegalArgumentException(
          "Unknown parameter: expected only key, from, to, min_checkpoint and job_id");
    }
    String key = findParameter("key");
    if (key == null) throw new IllegalArgumentException("The parameter key is missing");
    return new ReadCall(
        decodeText(path.group(1)),
        decodeText(path.group(2)),
        key,
        parseRange(),
        parseMinCheckpoint(),
        findParameter("job_id"));
  }

  private @Nullable TimeRange parseRange() {
    String first = findParameter("from");
    String last = findParameter("to");
    if (first == null && last == null) return null;
    if (first == null || last == null)
      throw new IllegalArgumentException("A range needs both from and to");
    try {
      // Rounds up, so that the range has no time before from.
      return new TimeRange(
          Instant.parse(first).plusNanos(999_999).toEpochMilli(),
          Instant.parse(last).toEpochMilli());
    } catch (DateTimeException | ArithmeticException _) {
      throw new IllegalArgumentException(
          "Invalid from or to: expected a time such as 2027-01-04T00:00:00Z");
    }
  }

  private long parseMinCheckpoint() {
    String text = findParameter("min_checkpoint");
    try {
      return text == null ? 0 : Long.parseLong(text);
    } catch (NumberFormatException _) {
      throw new IllegalArgumentException("Invalid min_checkpoint: expected a checkpoint number");
    }
  }

  private @Nullable String findParameter(String name) {
    List<String> values = parameters.getOrDefault(name, List.of());
    if (values.size() > 1)
      throw new IllegalArgumentException("The parameter %s is repeated".formatted(name));
    return values.isEmpty() ? null : decodeText(values.getFirst());
  }

  /** {@code bytes} has one character for each byte. A replacement would name another key. */
  private static String decodeText(String bytes) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes.getBytes(ISO_8859_1))).toString();
    } catch (CharacterCodingException _) {
      throw new IllegalArgumentException("The URL has text that is not UTF-8");
    }
  }
}
