package dev.weir.benchmarks.jar;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;

/** Compiles one package of the benchmarks' sources into a jar for {@code --jar}. */
public final class JobJar {
  private static final String SOURCE_DIRECTORY = "../benchmarks/src/main/java";

  private JobJar() {}

  /** Builds the jar in {@code directory}, and returns its path. */
  public static Path buildJar(
      Path directory, String packageName, Map<Class<?>, List<Class<?>>> providersByService)
      throws IOException {
    Path sources =
        Path.of(System.getProperty("weir.launcher"))
            .resolveSibling(SOURCE_DIRECTORY)
            .resolve(packageName.replace('.', '/'));
    Path classes = directory.resolve("job-classes");
    Path services = Files.createDirectories(classes.resolve("META-INF/services"));
    for (Map.Entry<Class<?>, List<Class<?>>> service : providersByService.entrySet()) {
      Files.write(
          services.resolve(service.getKey().getName()),
          service.getValue().stream().map(Class::getName).toList());
    }
    List<String> arguments = new ArrayList<>(List.of("-proc:none", "-d", classes.toString()));
    try (var files = Files.list(sources)) {
      files.forEach(file -> arguments.add(file.toString()));
    }
    runTool("javac", arguments);
    Path jar = directory.resolve("job.jar");
    runTool("jar", List.of("--create", "--file", jar.toString(), "-C", classes.toString(), "."));
    return jar;
  }

  private static void runTool(String name, List<String> arguments) throws IOException {
    ToolProvider tool = ToolProvider.findFirst(name).orElseThrow();
    if (tool.run(System.err, System.err, arguments.toArray(String[]::new)) != 0)
      throw new IOException("Failed: " + name + " " + arguments);
  }
}
