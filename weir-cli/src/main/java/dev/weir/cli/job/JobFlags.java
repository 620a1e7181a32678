package dev.weir.cli.job;

import dev.weir.api.ConfigurationException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Parses the arguments that the command does not know into the job's flags. */
final class JobFlags {
  private JobFlags() {}

  /** Accepts {@code --name value}, {@code --name=value}, and {@code --name} for {@code true}. */
  static Map<String, String> parseFlags(List<String> arguments) {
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
      if (flags.put(nameAndValue[0], value) != null) {
        throw new ConfigurationException("--%s is given more than once".formatted(nameAndValue[0]));
      }
    }
    return flags;
  }
}
