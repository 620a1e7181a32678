package dev.weir.manual;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A change of the API must not break the project that a new user copies from the manual. */
class CodeSampleTest {
  /** A line with a file's path, and then the file as a code block. */
  private static final Pattern SOURCE_FILE_PATTERN =
      Pattern.compile(
          "^`src/[\\w/]+/(\\w+\\.java)`\\n\\n```java\\n(.*?)^```",
          Pattern.MULTILINE | Pattern.DOTALL);

  @Test
  void compilesProjectOfWritingJobs(@TempDir Path directory) throws IOException {
    String page = Files.readString(Path.of("../docs/writing-jobs.md"));
    List<MatchResult> sourceFiles = SOURCE_FILE_PATTERN.matcher(page).results().toList();
    assertThat(sourceFiles).hasSize(2);
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-proc:none",
                "-d",
                directory.toString(),
                "-cp",
                System.getProperty("java.class.path")));
    for (MatchResult file : sourceFiles) {
      arguments.add(Files.writeString(directory.resolve(file.group(1)), file.group(2)).toString());
    }

    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, errors, arguments.toArray(String[]::new));

    assertThat(exitCode).as(errors.toString(UTF_8)).isZero();
  }
}
