package dev.weir.tools.io;

import dev.weir.api.ConfigurationException;
import java.io.IOException;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The output of one of a job's sinks, and the streams that it has. */
public record SinkOutput(OutputReader reader, Set<RowStream> streams) {
  private static final Pattern STREAM_PATTERN = Pattern.compile("([A-Za-z0-9][\\w-]*)=(.*)");

  public SinkOutput(OutputReader reader) {
    this(reader, EnumSet.allOf(RowStream.class));
  }

  /**
   * Groups the values of {@code --output [STREAM=]LOCATION} by location. The default one is first.
   */
  public static SequencedMap<String, Set<RowStream>> parseLocations(List<String> values) {
    SequencedMap<String, Set<RowStream>> streamsByLocation = new LinkedHashMap<>();
    Set<RowStream> remaining = EnumSet.allOf(RowStream.class);
    String defaultLocation = null;
    for (String value : values) {
      Matcher matcher = STREAM_PATTERN.matcher(value);
      if (!matcher.matches()) {
        if (defaultLocation != null)
          throw new ConfigurationException("Only one --output may lack STREAM=");
        defaultLocation = value;
        continue;
      }
      RowStream stream =
          remaining.stream()
              .filter(candidate -> candidate.getName().equals(matcher.group(1)))
              .findAny()
              .orElseThrow(
                  () ->
                      new ConfigurationException(
                          "Invalid stream %s in --output: expected billing, usage, alarms or rejected, each at most once"
                              .formatted(matcher.group(1))));
      remaining.remove(stream);
      streamsByLocation
          .computeIfAbsent(matcher.group(2), _ -> EnumSet.noneOf(RowStream.class))
          .add(stream);
    }
    if (defaultLocation != null) {
      remaining.addAll(streamsByLocation.getOrDefault(defaultLocation, Set.of()));
      streamsByLocation.putFirst(defaultLocation, remaining);
    }
    return streamsByLocation;
  }

  /**
   * Returns the last commit record of this output that has rows of {@code movedStreams}. A sink to
   * which an upgrade has moved them continues from there.
   */
  public Optional<Commit> findLastCommit(Set<RowStream> movedStreams) throws IOException {
    List<Commit> commits = reader.readCommits();
    AtomicLong last = new AtomicLong();
    for (OutputReader.Split split : reader.listSplits(commits, movedStreams))
      split.scanRows((_, checkpoint) -> last.accumulateAndGet(checkpoint, Math::max));
    return commits.stream().filter(commit -> commit.checkpoint() == last.get()).findAny();
  }
}
