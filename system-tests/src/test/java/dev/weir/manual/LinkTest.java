package dev.weir.manual;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LinkTest {
  private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!\\w+://)([^)#\\s]+)");

  @Test
  void linksOnlyToFilesOfReleaseArchive() throws IOException {
    List<Path> packagedPaths = listPackagedPaths();
    List<String> deadLinks = new ArrayList<>();
    for (Path packagedPath : packagedPaths) {
      try (Stream<Path> files = Files.walk(packagedPath)) {
        for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
          for (Matcher link = RELATIVE_LINK.matcher(Files.readString(page)); link.find(); ) {
            Path target = page.resolveSibling(link.group(1)).normalize();
            boolean isPackaged =
                packagedPaths.stream()
                    .anyMatch(path -> target.startsWith(path) || path.startsWith(target));
            if (!Files.exists(target) || !isPackaged)
              deadLinks.add(ROOT.relativize(page) + ": " + link.group(1));
          }
        }
      }
    }
    assertThat(deadLinks).isEmpty();
  }

  private static List<Path> listPackagedPaths() throws IOException {
    Matcher copy =
        Pattern.compile("cp -R (LICENSE [^\"]+) \"")
            .matcher(Files.readString(ROOT.resolve("scripts/build-release")));
    assertThat(copy.find()).isTrue();
    return Stream.concat(
            Stream.of(copy.group(1).split(" ")),
            Stream.of("examples/README.md", "examples/data", "examples/src"))
        .map(ROOT::resolve)
        .toList();
  }
}
