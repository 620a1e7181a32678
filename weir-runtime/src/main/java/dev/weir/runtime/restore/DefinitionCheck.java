package dev.weir.runtime.restore;

import static dev.weir.api.internal.ParameterFingerprint.IDENTITY_PATTERN;
import static java.util.Collections.frequency;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobArguments;
import dev.weir.api.internal.ParameterFingerprint;
import dev.weir.runtime.checkpoint.JobShape;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the parameters and the graph that this process has built with the saved ones. */
public final class DefinitionCheck {
  private static final String ABSENT = "(none)";

  private DefinitionCheck() {}

  /**
   * Refuses {@code job} unless it has the type and the parameters of the job's current version,
   * whose shape is {@code current}. The parameters may also return to those of {@code saved}.
   */
  public static void checkSameParameters(
      JobShape current, @Nullable JobShape saved, JobVersion job) {
    if (!current.jobType().equals(job.jobType())) {
      throw new ConfigurationException(
          "The saved state belongs to the job %s, not %s"
              .formatted(current.jobType(), job.jobType()));
    }
    Optional<String> change = findChangedParameter(current, job);
    if (change.isEmpty() || (saved != null && findChangedParameter(saved, job).isEmpty())) return;
    throw new ConfigurationException(
        change.get()
            + " Parameters change only through a savepoint: weir stop, then weir resume. Under weir run, add --upgrade after SIGTERM or a halt.");
  }

  /** Describes the first parameter of {@code job} that differs from {@code shape}. */
  private static Optional<String> findChangedParameter(JobShape shape, JobVersion job) {
    Map<String, String> savedTexts = shape.parameterTexts();
    SortedSet<String> names = new TreeSet<>(shape.parameters().keySet());
    names.addAll(job.parameters().keySet());
    for (String name : names) {
      String savedValue = shape.parameters().getOrDefault(name, ABSENT);
      String value = job.parameters().getOrDefault(name, ABSENT);
      String text = job.parameterTexts().getOrDefault(name, ABSENT);
      String savedText = savedTexts == null ? savedValue : savedTexts.getOrDefault(name, ABSENT);
      boolean isSameText = savedTexts != null && text.equals(savedText);
      boolean hasIdentity =
          IDENTITY_PATTERN.matcher(value).results().anyMatch(hash -> !text.contains(hash.group()));
      boolean isUnchanged =
          isSameText
              ? savedValue.equals(value)
                  || (Arrays.equals(normalizeValue(savedValue), normalizeValue(value))
                      && hasSameFingerprint(name, savedTexts, job))
              : !hasIdentity && savedValue.equals(value);
      if (isUnchanged) continue;
      return Optional.of(
          "The parameter --%s=%s differs from the saved value %s."
              .formatted(name, hasIdentity ? text : value, hasIdentity ? savedText : savedValue));
    }
    return savedTexts == null
        ? Optional.empty()
        : findChangedInputOptions(savedTexts, job.parameterTexts());
  }

  /** Returns true also if an earlier revision has saved no fingerprint of {@code name}. */
  private static boolean hasSameFingerprint(
      String name, @Nullable Map<String, String> savedTexts, JobVersion job) {
    String key = ParameterFingerprint.KEY_PREFIX + name;
    String savedFingerprint = savedTexts == null ? null : savedTexts.get(key);
    return savedFingerprint == null || savedFingerprint.equals(job.parameterTexts().get(key));
  }

  /** Two inputs may share a parameter's name. An added or removed input has nothing to compare. */
  private static Optional<String> findChangedInputOptions(
      Map<String, String> savedTexts, Map<String, String> texts) {
    return texts.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(JobArguments.INPUT_OPTIONS_PREFIX))
        .filter(
            entry ->
                !entry.getValue().equals(savedTexts.getOrDefault(entry.getKey(), entry.getValue())))
        .findFirst()
        .map(
            entry ->
                "The %s, %s, differ from the saved value %s."
                    .formatted(entry.getKey(), entry.getValue(), savedTexts.get(entry.getKey())));
  }

  /**
   * Removes what differs between JVMs for one text: identity hashes, and the iteration order of
   * sets and maps, however deeply they are nested.
   */
  private static int[] normalizeValue(String value) {
    return IDENTITY_PATTERN.matcher(value).replaceAll("").chars().sorted().toArray();
  }

  /**
   * Throws {@link ConfigurationException} unless {@code job} is what its definition gave in the
   * preparation that stored {@code shape}.
   */
  public static void checkSameJob(JobShape shape, JobVersion job, String workerName) {
    List<String> preparedGraph = shape.graph();
    if (preparedGraph == null) return;
    Optional<String> difference =
        findChangedParameter(shape, job)
            .or(() -> findChangedNode(preparedGraph, job.plan().describeNodes()));
    if (difference.isEmpty()) return;
    throw new ConfigurationException(
        "The worker %s builds another job than the one that was started, from the same jar and flags. %s Make buildPipeline depend only on its arguments, or give all workers the same environment, and resume the job."
            .formatted(workerName, difference.get()));
  }

  private static Optional<String> findChangedNode(List<String> preparedNodes, List<String> nodes) {
    return Stream.concat(nodes.stream(), preparedNodes.stream())
        .filter(node -> frequency(nodes, node) != frequency(preparedNodes, node))
        .findFirst()
        .map(
            node ->
                "Its graph has %d instead of %d of: %s."
                    .formatted(frequency(nodes, node), frequency(preparedNodes, node), node));
  }
}
