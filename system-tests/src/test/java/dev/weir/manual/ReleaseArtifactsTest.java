package dev.weir.manual;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A job's project can resolve only the modules that the release archive installs. */
class ReleaseArtifactsTest {
  private static final Pattern MODULE_LIST = Pattern.compile("for module in \\. weir-\\{([^}]+)}");
  private static final Pattern DEPENDENCY =
      Pattern.compile("<artifactId>weir-([a-z-]+)</artifactId>\\s*</dependency>");

  @Test
  void installsEveryModuleThatAnInstalledOneNeeds() throws IOException {
    Matcher list = MODULE_LIST.matcher(Files.readString(Path.of("../scripts/build-release")));
    assertThat(list.find()).isTrue();
    List<String> modules = Stream.of(list.group(1).split(",", -1)).toList();
    StringBuilder poms = new StringBuilder();
    for (String module : modules)
      poms.append(Files.readString(Path.of("../weir-" + module, "pom.xml")));

    assertThat(DEPENDENCY.matcher(poms).results().map(dependency -> dependency.group(1)))
        .isNotEmpty()
        .isSubsetOf(modules);
  }
}
