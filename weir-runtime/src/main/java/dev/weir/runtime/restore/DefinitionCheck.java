package dev.weir.runtime.restore;

import static dev.weir.api.JobArguments.listOptionNames;
import static dev.weir.api.internal.ParameterFingerprint.IDENTITY_PATTERN;
import static java.util.Collections.frequency;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobArguments;
import dev.weir.api.graph.Node;
import dev.weir.api.internal.ParameterFingerprint;
import dev.weir.api.internal.UpsertShuffle;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.task.ExecutionPlan;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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

  /**
   * Refuses {@code job} if it changes a parameter that the command does not name. The parameter may
   * have its value of {@code current} or of {@code saved}.
   */
  public static void checkOmittedParameters(
      JobShape current, @Nullable JobShape saved, JobVersion job, DroppedNames dropped) {
    if (hasJar(current)
        && (saved == null || hasJar(saved))
        && job.jarObject().isEmpty()
        && !dropped.hasFlag(DroppedNames.JAR_FLAG))
      throw new ConfigurationException(
          "The saved state belongs to a job in a jar, and the command omits --jar. Pass that flag, or add --unset jar to continue with the built-in job.");
    for (String name : current.parameters().keySet()) {
      if (!isOmitted(name, job, dropped) || isGivenAsOption(name, job)) continue;
      // A flag without a value, such as --bounded, is a parameter only of some inputs.
      if (!job.parameters().containsKey(name) && "false".equals(current.parameters().get(name)))
        continue;
      Optional<String> change = describeChange(name, current, job);
      if (change.isEmpty() || (saved != null && describeChange(name, saved, job).isEmpty()))
        continue;
      throw new ConfigurationException(
          "%1$s The command omits --%2$s. Pass that flag, or add --unset %2$s to accept the change."
              .formatted(change.get(), name));
    }
  }

  /**
   * Refuses {@code job} if it lacks one of {@code previousFlags} that the command does not name.
   */
  public static void checkOmittedFlags(
      Set<String> previousFlags, JobVersion job, DroppedNames dropped) {
    for (String name : new TreeSet<>(previousFlags)) {
      if (isOmitted(name, job, dropped))
        throw new ConfigurationException(
            "The job has the flag --%1$s, which the submission omits. Pass that flag, or remove it with --unset %1$s, which is \"%2$s%1$s\" in dropped_names."
                .formatted(name, DroppedNames.FLAG_PREFIX));
    }
  }

  /**
   * Refuses {@code job} if the location of an input lacks an option that it has had, such as its
   * format. {@code previousFlags} are empty for a job that starts from a savepoint or an import.
   * {@code originFlags} are those of each definition that may have taken that savepoint.
   */
  public static void checkOmittedInputOptions(
      JobShape current,
      Map<String, String> previousFlags,
      List<Map<String, String>> originFlags,
      JobVersion job,
      DroppedNames dropped) {
    Map<String, String> savedTexts = Objects.requireNonNullElse(current.parameterTexts(), Map.of());
    job.arguments()
        .findValues("")
        .forEach(
            (flag, location) -> {
              String key = JobArguments.INPUT_OPTIONS_PREFIX + flag;
              String options = job.parameterTexts().get(key);
              if (options == null || !location.contains("://") || dropped.hasFlag(flag)) return;
              Set<String> names = new TreeSet<>(listOptionNames("?" + savedTexts.get(key)));
              String savedNames = savedTexts.get(JobArguments.INPUT_OPTION_NAMES_PREFIX + flag);
              if (savedNames != null) names.addAll(List.of(savedNames.split(",", -1)));
              originFlags.forEach(
                  flags -> names.addAll(listOptionNames(flags.getOrDefault(flag, ""))));
              // A job from a savepoint runs beside the other, so it must not share its group.
              names.remove("group");
              names.addAll(listOptionNames(previousFlags.getOrDefault(flag, "")));
              names.removeAll(listOptionNames(location + "?" + options));
              names.remove("start"); // It applies only to a job without saved positions.
              if (names.isEmpty()) return;
              throw new ConfigurationException(
                  "The job has read --%1$s with the options %2$s, which the new location omits. Repeat them, or add --unset %1$s to read it without them."
                      .formatted(flag, names));
            });
  }

  private static boolean hasJar(JobShape shape) {
    return shape.jarObject() != null && !shape.jarObject().isEmpty();
  }

  /** An option in the location of an input is saved as the parameter {@code TOPIC.OPTION}. */
  private static boolean isGivenAsOption(String parameterName, JobVersion job) {
    int separatorIndex = parameterName.lastIndexOf('.');
    return separatorIndex > 0
        && job.arguments().findValues("").values().stream()
            .filter(
                location ->
                    location.contains("/" + parameterName.substring(0, separatorIndex) + "?"))
            .anyMatch(
                location ->
                    listOptionNames(location)
                        .contains(parameterName.substring(separatorIndex + 1)));
  }

  private static boolean isOmitted(String name, JobVersion job, DroppedNames dropped) {
    return job.arguments().acceptsFlag(name)
        && !job.arguments().hasFlag(name)
        && !dropped.hasFlag(name);
  }

  /** Describes why the functions of {@code job} may differ from those of {@code shape}. */
  public static Optional<String> findChangedCode(JobShape shape, JobVersion job) {
    if (shape.jarObject() == null) return Optional.of("The saved state does not record its jar.");
    return shape.jarObject().equals(job.jarObject())
        ? findChangedParameter(shape, job)
        : Optional.of("The jar differs from the saved one.");
  }

  /** Describes the first parameter of {@code job} that differs from {@code shape}. */
  private static Optional<String> findChangedParameter(JobShape shape, JobVersion job) {
    Map<String, String> savedTexts = shape.parameterTexts();
    SortedSet<String> names = new TreeSet<>(shape.parameters().keySet());
    names.addAll(job.parameters().keySet());
    Optional<String> change =
        names.stream().flatMap(name -> describeChange(name, shape, job).stream()).findFirst();
    return change.isPresent() || savedTexts == null
        ? change
        : findChangedInputOptions(savedTexts, job.parameterTexts());
  }

  private static Optional<String> describeChange(String name, JobShape shape, JobVersion job) {
    Map<String, String> savedTexts = shape.parameterTexts();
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
    return isUnchanged
        ? Optional.empty()
        : Optional.of(
            "The parameter --%s=%s differs from the saved value %s."
                .formatted(name, hasIdentity ? text : value, hasIdentity ? savedText : savedValue));
  }

  /** Compares the fingerprints of {@code name} that were saved, which depends on the release. */
  private static boolean hasSameFingerprint(
      String name, @Nullable Map<String, String> savedTexts, JobVersion job) {
    return savedTexts == null
        || Stream.of(ParameterFingerprint.values())
            .map(fingerprint -> fingerprint.getKey(name))
            .filter(savedTexts::containsKey)
            .allMatch(key -> Objects.equals(savedTexts.get(key), job.parameterTexts().get(key)));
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
            .or(
                () ->
                    findChangedNode(preparedGraph, job.plan().describeNodes())
                        .filter(_ -> !lacksUpsertShuffle(shape, job.plan())));
    if (difference.isEmpty()) return;
    throw new ConfigurationException(
        "The worker %s builds another job than the one that was started, from the same jar and flags. %s Make buildPipeline depend only on its arguments, or give all workers the same environment, and resume the job."
            .formatted(workerName, difference.get()));
  }

  /**
   * Returns whether {@code shape} has a stream without the shuffle that it has in {@code plan}, as
   * {@code writeUpsertsByDerivedKey} had up to manifest version 8. A preparation adds it.
   */
  public static boolean lacksUpsertShuffle(JobShape shape, ExecutionPlan plan) {
    return plan.getGraph().nodes().stream()
        .map(Node::name)
        .filter(UpsertShuffle::isShuffleName)
        .anyMatch(
            name ->
                !shape.operators().containsKey(name)
                    && shape.streamColumns().containsKey(UpsertShuffle.removeNameSuffix(name)));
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
