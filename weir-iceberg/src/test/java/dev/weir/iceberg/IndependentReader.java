package dev.weir.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.servers.PyIceberg;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** A Python process that reads tables with no code of the sink or of its libraries. */
final class IndependentReader implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Process process;
  private final BufferedWriter requests;
  private final BufferedReader responses;

  IndependentReader(Map<String, String> catalogProperties) throws IOException {
    process =
        new ProcessBuilder(
                PyIceberg.findPython().toString(),
                "src/test/resources/read_tables.py",
                JSON.writeValueAsString(catalogProperties))
            .start();
    requests = process.outputWriter(UTF_8);
    responses = process.inputReader(UTF_8);
  }

  List<String> sendRequest(String action, String name, String argument) throws IOException {
    requests.write(JSON.writeValueAsString(List.of(action, name, argument)) + "\n");
    requests.flush();
    String response = responses.readLine();
    if (response == null)
      throw new AssertionError(new String(process.getErrorStream().readAllBytes(), UTF_8));
    return List.of(JSON.readValue(response, String[].class));
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
