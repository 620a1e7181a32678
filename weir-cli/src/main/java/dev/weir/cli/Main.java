package dev.weir.cli;

import dev.weir.api.ConfigurationException;
import dev.weir.cli.console.Failures;
import dev.weir.cli.console.LineEscaper;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/** The weir command. A failure is one line on stderr; {@code WEIR_DEBUG=1} adds the stack trace. */
public final class Main {
  private static final Set<String> SERVER_COMMANDS = Set.of("coordinator", "worker", "zookeeper");

  private Main() {}

  public static void main(String[] arguments) {
    System.setErr(new LineEscaper(System.err, System.err.charset()));
    int exitCode;
    try {
      checkEncoding(arguments);
      exitCode = executeCommand(rewriteHelpRequest(expandSettings(List.of(arguments))));
    } catch (Throwable failure) {
      exitCode = reportFailure(failure);
    }
    System.exit(exitCode);
  }

  /** The command still gets the flag, so that it can refuse a job that reads it too. */
  private static List<String> expandSettings(List<String> arguments) {
    List<String> expanded = SettingsFile.expandArguments(arguments);
    if (expanded.isEmpty() || !SettingsFile.hasFlag(arguments, SettingsFile.FLAG)) return expanded;
    return Stream.concat(expanded.stream(), Stream.of(SettingsFile.FLAG + "=expanded")).toList();
  }

  /** The JVM replaces the bytes of an argument that the locale's encoding does not have. */
  private static void checkEncoding(String[] arguments) {
    for (int index = 0; index < arguments.length; index++) {
      if (arguments[index].contains("\uFFFD")) {
        throw new ConfigurationException(
            "Argument %d is not valid %s, the encoding of the locale. Set LC_ALL to a locale with the argument's encoding, or pass the flag in a %s file in UTF-8."
                .formatted(index + 1, System.getProperty("native.encoding"), SettingsFile.FLAG));
      }
    }
  }

  /** Turns {@code weir} and {@code weir help [COMMAND]} into {@code weir [COMMAND] --help}. */
  private static List<String> rewriteHelpRequest(List<String> arguments) {
    if (!arguments.isEmpty() && !arguments.getFirst().equals("help")) return arguments;
    return Stream.concat(arguments.stream().skip(1), Stream.of("--help")).toList();
  }

  private static int executeCommand(List<String> arguments) {
    String commandName = arguments.getFirst();
    // Servers log what they do. Other commands print their own progress and errors.
    System.getProperties()
        .putIfAbsent(
            "org.slf4j.simpleLogger.log.dev.weir",
            SERVER_COMMANDS.contains(commandName) ? "info" : "error");

    return CommandParser.createParser(commandName)
        .setParameterExceptionHandler((exception, _) -> reportFailure(exception))
        .setExecutionExceptionHandler((exception, _, _) -> reportFailure(exception))
        .execute(arguments.toArray(String[]::new));
  }

  private static int reportFailure(Throwable failure) {
    if (System.getenv("WEIR_DEBUG") != null) failure.printStackTrace();
    System.err.println("weir: " + Failures.describeFailure(failure) + formatHint(failure));
    return Failures.getExitCode(failure).getNumber();
  }

  private static String formatHint(Throwable failure) {
    if (!(failure instanceof ParameterException exception)) return "";
    CommandSpec command = exception.getCommandLine().getCommandSpec();
    return command.parent() == null || command.subcommands().isEmpty()
        ? "; see %s --help".formatted(command.qualifiedName())
        : "; expected %s %s"
            .formatted(command.qualifiedName(), String.join("|", command.subcommands().keySet()));
  }
}
