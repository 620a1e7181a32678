package dev.weir.runtime;

import java.nio.file.Path;
import java.util.List;

/** Runs a class of the tests in a child JVM. */
public final class JavaProcesses {
  private JavaProcesses() {}

  public static ProcessBuilder createBuilder(Class<?> mainClass, String... arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName());
    builder.command().addAll(List.of(arguments));
    return builder;
  }
}
