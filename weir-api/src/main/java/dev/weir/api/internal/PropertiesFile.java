package dev.weir.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.JobArguments;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Reads a client's properties in UTF-8. Clients ignore unknown names, so a misread name would
 * silently drop a setting such as {@code security.protocol}.
 */
public final class PropertiesFile {
  /** What bytes of another encoding are decoded to. Comments may have them. */
  private static final Pattern MISREAD_CHARACTER = Pattern.compile("[\\x00\\uFFFD]");

  private PropertiesFile() {}

  /** No exception has text of the file, which may be secret. */
  public static Map<String, String> readProperties(Path file) throws IOException {
    // A file that was joined from several has a byte order mark at the start of each part.
    String text =
        new String(JobArguments.readLocalFile(file), UTF_8).replaceAll("(?m)^\\uFEFF", "");
    Properties properties = new Properties();
    properties.load(new StringReader(text));
    Map<String, String> valuesByName = new TreeMap<>();
    for (String name : properties.stringPropertyNames()) {
      String value = properties.getProperty(name);
      if (MISREAD_CHARACTER.matcher(name + value).find())
        throw new IOException("a property is not valid UTF-8; save the file in that encoding");
      valuesByName.put(name, value);
    }
    return valuesByName;
  }
}
