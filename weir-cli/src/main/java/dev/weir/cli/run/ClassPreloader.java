package dev.weir.cli.run;

import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Loads the classes of the paths that {@link WarmUpJob} cannot run, because they need a server. */
final class ClassPreloader {
  private static final Pattern LINKED_CLASSES =
      Pattern.compile(
          "(dev/weir/(connectors/(kafka|protobuf)|runtime/(exchange|publish|worker)|state)"
              + "|org/apache/kafka/common/(network|record|requests))/.*\\.class");

  /** Their initializers load Kafka's messages and exceptions. */
  private static final List<String> INITIALIZED_CLASSES =
      List.of(
          "org.apache.kafka.common.protocol.ApiKeys", "org.apache.kafka.common.protocol.Errors");

  private ClassPreloader() {}

  static void loadClasses() throws IOException, ClassNotFoundException {
    for (String name : INITIALIZED_CLASSES) Class.forName(name);
    for (String path : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (!path.endsWith(".jar")) continue;
      try (ZipFile jar = new ZipFile(path)) {
        for (String entry :
            jar.stream()
                .map(ZipEntry::getName)
                .filter(LINKED_CLASSES.asMatchPredicate())
                .toList()) {
          linkClass(entry.substring(0, entry.lastIndexOf('.')).replace('/', '.'));
        }
      }
    }
  }

  /** Reflection makes the JVM verify and link a class, without running its initializer. */
  private static void linkClass(String name) throws ClassNotFoundException {
    var _ =
        Class.forName(name, /* initialize= */ false, ClassPreloader.class.getClassLoader())
            .getDeclaredConstructors();
  }
}
