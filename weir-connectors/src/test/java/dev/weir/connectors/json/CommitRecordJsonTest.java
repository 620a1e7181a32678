package dev.weir.connectors.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ClockAdvance;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.Erasure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitRecordJsonTest {
  private static final CommitRecord COMMIT =
      new CommitRecord(7, Map.of("0", 1200L), List.of(1), "job", 3);
  private static final String JSON =
      """
      {"checkpoint":7,"offsets":{"0":1200},"finished":[1],"job_id":"job","epoch":3,"format_version":1}\
      """;

  @Test
  void encodesTheDocumentedFields() {
    assertThat(CommitRecordJson.encodeCommit(COMMIT)).asString(UTF_8).isEqualTo(JSON);
  }

  @Test
  void storesTheWatermark() {
    CommitRecord commit =
        new CommitRecord(7, Map.of(), Map.of(), List.of(), "job", null, 3, true, 900L);
    byte[] json = CommitRecordJson.encodeCommit(commit);

    assertThat(json).asString(UTF_8).contains("\"watermark\":900,");
    assertThat(CommitRecordJson.decodeCommit(json)).isEqualTo(commit);
  }

  @Test
  void storesAdvancesAndErasures() {
    CommitRecord commit =
        createAdvance(5, 300)
            .withEvents(
                List.of(new ClockAdvance("0", 2, 100), new ClockAdvance("0", 5, 300)),
                List.of(new Erasure("meters", "\"100"), new Erasure("meters", "\"300")));
    byte[] json = CommitRecordJson.encodeCommit(commit);

    assertThat(json)
        .asString(UTF_8)
        .contains(
            """
        "advances":[{"partition":"0","offset":2,"clock":100},{"partition":"0","offset":5,"clock":300}],""");
    assertThat(CommitRecordJson.decodeCommit(json)).isEqualTo(commit);
  }

  private static CommitRecord createAdvance(long offset, long clock) {
    return new CommitRecord(
        7,
        Map.of("0", offset),
        Map.of(),
        List.of(),
        "job",
        null,
        3,
        true,
        clock,
        List.of(new ClockAdvance("0", offset, clock)),
        List.of(new Erasure("meters", "\"" + clock)));
  }

  @Test
  void ignoresUnknownFields() {
    assertThat(decodeText("{\"extra\":{\"a\":[1]}," + JSON.substring(1) + "\n")).isEqualTo(COMMIT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "text", "[]", "{}", "{\"checkpoint\":\"7\"}", "{\"finished\":[", JSON + JSON})
  void haltsOnRecordOfAnotherWriter(String text) {
    assertThatThrownBy(() -> decodeText(text))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("not written by Weir");
  }

  @Test
  void haltsOnLaterFormatVersion() {
    assertThatThrownBy(() -> decodeText(JSON.replace("version\":1", "version\":2")))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("format_version=2");
  }

  private static CommitRecord decodeText(String text) {
    return CommitRecordJson.decodeCommit(text.getBytes(UTF_8));
  }
}
