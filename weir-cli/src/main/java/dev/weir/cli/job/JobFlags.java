package dev.weir.cli.job;

import dev.weir.api.ConfigurationException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Parses the arguments that the command does not know into the job's flags. */
public final class JobFlags {
  private static final String OUTPUT_FLAG = "output";
  private static final Pattern STREAM_OUTPUT_PATTERN =
      Pattern.compile("([A-Za-z0-9][\\w-]*)=.*", Pattern.DOTALL);

  private JobFlags() {}

  /**
   * Accepts {@code --name value}, {@code --name=value}, and {@code --name} for {@code true}. {@code
   * --output STREAM=LOCATION} sets the flag {@code output.STREAM}.
   */
  public static Map<String, String> parseFlags(List<String> arguments) {
    Map<String, String> flags = new TreeMap<>();
    for (int index = 0; index < arguments.size(); index++) {
      String argument = arguments.get(index);
      if (!argument.startsWith("--")) {
        throw new ConfigurationException(
            "Unexpected argument '%s': expected a flag that starts with --".formatted(argument));
      }
      String[] nameAndValue = argument.substring(2).split("=", 2);
      String value = "true";
      if (nameAndValue.length == 2) {
        value = nameAndValue[1];
      } else if (index + 1 < arguments.size() && !arguments.get(index + 1).startsWith("--")) {
        value = arguments.get(++index);
      }
      String name = resolveName(nameAndValue[0], value);
      if (!name.equals(nameAndValue[0])) value = value.substring(value.indexOf('=') + 1);
      if (flags.put(name, value) != null) {
        throw new ConfigurationException(
            "--%s is given more than once".formatted(name)
                + (name.equals(OUTPUT_FLAG)
                    ? ". To give a stream its own sink, pass --output STREAM=LOCATION."
                    : ""));
      }
    }
    return flags;
  }

  /** Returns the job flag that {@code --name=value} sets. */
  public static String resolveName(String name, String value) {
    Matcher streamOutput = STREAM_OUTPUT_PATTERN.matcher(value);
    return name.equals(OUTPUT_FLAG) && streamOutput.matches()
        ? name + "." + streamOutput.group(1)
        : name;
  }

  /** Returns whether the job flag {@code name} is the location of a sink. */
  public static boolean isOutputFlag(String name) {
    return name.equals(OUTPUT_FLAG) || name.startsWith(OUTPUT_FLAG + ".");
  }

  /** Refuses an option of {@code spec} that was given, and is among the job's {@code readNames}. */
  public static void checkFlagsUnambiguous(CommandSpec spec, Set<String> readNames) {
    for (OptionSpec option : spec.commandLine().getParseResult().matchedOptions()) {
      String flag = option.longestName();
      if (readNames.contains(flag.substring(2))) {
        throw new ConfigurationException(
            "%s is a flag of %s, so it cannot reach the job, which reads it too. Rename the job's flag."
                .formatted(flag, spec.qualifiedName()));
      }
    }
  }
}
