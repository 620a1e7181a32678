package dev.weir.cli;

import dev.weir.api.Durations;
import dev.weir.cli.console.ByteCount;
import dev.weir.cli.console.Failures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.TypeConversionException;

/** The weir command. A failure is one line on stderr; {@code WEIR_DEBUG=1} adds the stack trace. */
public final class Main {
  private static final Set<String> SERVER_COMMANDS = Set.of("coordinator", "worker", "zookeeper");

  private Main() {}

  public static void main(String[] arguments) {
    int exitCode;
    try {
      exitCode = executeCommand(SettingsFile.expandArguments(List.of(arguments)));
    } catch (Throwable failure) {
      exitCode = reportFailure(failure);
    }
    System.exit(exitCode);
  }

  private static int executeCommand(List<String> arguments) {
    String commandName = arguments.isEmpty() ? "" : arguments.getFirst();
    // Servers log what they do. Other commands print their own progress and errors.
    System.getProperties()
        .putIfAbsent(
            "org.slf4j.simpleLogger.log.dev.weir",
            SERVER_COMMANDS.contains(commandName) ? "info" : "error");

    CommandSpec root = CommandSpec.create().name("weir").mixinStandardHelpOptions(true);
    root.usageMessage().description("Runs stateful stream jobs with exactly-once output.");
    root.version(
        "weir "
            + Objects.requireNonNullElse(
                Main.class.getPackage().getImplementationVersion(), "(unpackaged)"));
    CommandLine commandLine = new CommandLine(root);
    // Reading a command's annotations takes time, so only the named one is added.
    Map<String, Class<?>> commands = Commands.listCommands();
    if (commands.containsKey(commandName)) commands.keySet().retainAll(Set.of(commandName));
    commands.forEach(
        (name, type) -> commandLine.addSubcommand(name, addCommonOptions(new CommandLine(type))));
    return commandLine
        .setExpandAtFiles(false)
        .setPosixClusteredShortOptionsAllowed(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(32)
        .registerConverter(Duration.class, createConverter(Durations::parseDuration))
        .registerConverter(ByteCount.class, createConverter(ByteCount::parseByteCount))
        .setParameterExceptionHandler((exception, _) -> reportFailure(exception))
        .setExecutionExceptionHandler((exception, _, _) -> reportFailure(exception))
        .execute(arguments.isEmpty() ? new String[] {"--help"} : arguments.toArray(String[]::new));
  }

  private static CommandLine addCommonOptions(CommandLine command) {
    CommandSpec spec = command.getCommandSpec();
    spec.usageMessage().sortOptions(false).abbreviateSynopsis(true);
    command.getSubcommands().values().forEach(Main::addCommonOptions);
    spec.addOption(
        OptionSpec.builder(SettingsFile.FLAG)
            .type(String.class)
            .paramLabel("FILE")
            .description("Read flags from a file of NAME = VALUE lines.")
            .build());
    if (spec.findOption("--help") == null) {
      spec.addOption(OptionSpec.builder("-h", "--help").usageHelp(true).hidden(true).build());
    }
    return command;
  }

  private static <T> ITypeConverter<T> createConverter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException exception) {
        throw new TypeConversionException("'%s': %s".formatted(text, exception.getMessage()));
      }
    };
  }

  private static int reportFailure(Throwable failure) {
    if (System.getenv("WEIR_DEBUG") != null) failure.printStackTrace();
    String hint =
        failure instanceof ParameterException exception
            ? "; see %s --help"
                .formatted(exception.getCommandLine().getCommandSpec().qualifiedName())
            : "";
    System.err.println("weir: " + Failures.describeFailure(failure) + hint);
    return Failures.getExitCode(failure).getNumber();
  }
}
