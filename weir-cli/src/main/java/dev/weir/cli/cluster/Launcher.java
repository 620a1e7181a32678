package dev.weir.cli.cluster;

import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Starts weir commands through {@code bin/weir}, which holds the JVM options. */
public final class Launcher {
  /** Puts a process in its own session, where the terminal's Ctrl-C and hangup do not reach it. */
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private Launcher() {}

  /**
   * Returns a builder for a process in its own session that runs the same jars as this one.
   *
   * @param javaOptions JVM options, which the user's {@code WEIR_JAVA_OPTIONS} override
   */
  public static ProcessBuilder createBuilder(List<String> arguments, String javaOptions) {
    List<String> command = new ArrayList<>();
    if (Files.isExecutable(SETSID)) command.add(SETSID.toString());
    command.addAll(buildCommand(arguments));
    ProcessBuilder builder = new ProcessBuilder(command).redirectInput(new File("/dev/null"));
    Map<String, String> environment = builder.environment();
    environment.put("WEIR_CLASSPATH", System.getProperty("java.class.path"));
    environment.merge("WEIR_JAVA_OPTIONS", javaOptions, (user, own) -> own + " " + user);
    return builder;
  }

  /** Returns the command line that runs {@code bin/weir} in the caller's session. */
  public static List<String> buildCommand(List<String> arguments) {
    String launcher = System.getProperty("weir.launcher");
    if (launcher == null) {
      throw new CommandException(ExitCode.USAGE, "Start this command through bin/weir");
    }
    return Stream.concat(Stream.of(launcher), arguments.stream()).toList();
  }
}
