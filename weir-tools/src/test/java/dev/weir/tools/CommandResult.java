package dev.weir.tools;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;
import picocli.CommandLine;

/** The exit code and standard output of a command that ran in this process. */
record CommandResult(int exitCode, String output) {
  static CommandResult runCommand(Object command, Object... arguments) {
    StringWriter output = new StringWriter();
    int exitCode =
        new CommandLine(command)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
    return new CommandResult(exitCode, output.toString());
  }
}
