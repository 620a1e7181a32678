package dev.weir.tools;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Verifies a hand-computed output, and then copies of it with one fault each. */
class VerifyCommandTest {
  private static final long MONDAY_16_00 = 1_799_078_400_000L;
  private static final String HEARTBEAT = "{\"received_at\":%d}".formatted(MONDAY_16_00 + 90_000);

  @TempDir Path directory;

  @BeforeEach
  void writeExactOutput() throws IOException {
    writeFile(
        "input/a.csv",
        "meter_id,feeder_id,timestamp,received_at,energy_milliwh",
        ",,,%d,".formatted(MONDAY_16_00),
        ",,,%d,".formatted(MONDAY_16_00),
        "7,1,%d,%d,1000".formatted(MONDAY_16_00, MONDAY_16_00 + 15_000),
        "7,1,%d,%d,5".formatted(MONDAY_16_00, MONDAY_16_00 + 930_000),
        "7,1,%d,%d,-30".formatted(MONDAY_16_00 + 15_000, MONDAY_16_00 + 930_000));
    writeFile("input/b.jsonl", HEARTBEAT, HEARTBEAT, HEARTBEAT);
    writeFile(
        "output/checkpoint-000000000001/commit.json",
        "{\"checkpoint\":1,\"offsets\":{\"0\":4,\"1\":3},\"finished\":[]}");
    writeFile("output/checkpoint-000000000001/billing/0.jsonl", formatBillingRow(0, 1));
    writeFile(
        "output/checkpoint-000000000001/rejected/0.jsonl",
        "{\"partition\":0,\"offset\":3,\"reason\":\"duplicate\",\"detail\":\"x\"}");
    writeFile(
        "output/checkpoint-000000000001/alarms/0.jsonl",
        "{\"feeder_id\":1,\"minute_start\":%d,\"state\":\"raised\",\"load_w\":60}"
            .formatted(MONDAY_16_00));
    writeFile(
        "output/checkpoint-000000000003/commit.json",
        "{\"checkpoint\":3,\"offsets\":{\"0\":5,\"1\":3},\"finished\":[0,1]}");
    writeFile("output/checkpoint-000000000003/billing/0.jsonl", formatBillingRow(30, 2));
    writeFile(
        "output/checkpoint-000000000003/usage/0.jsonl",
        formatUsageRow(0, 0, 1),
        formatUsageRow(1, 30, 2));
  }

  @Test
  void acceptsExactOutput() {
    assertThat(verifyOutput()).isEqualTo(new CommandResult(0, "OK commits=2 records=8 rows=6\n"));
  }

  @Test
  void namesWrongRow() throws IOException {
    writeFile("output/checkpoint-000000000003/billing/0.jsonl", formatBillingRow(31, 2));
    assertFailure(
        "first in checkpoint 3",
        "missing:    billing meter_id=7 period=2027-01 import_milliwh=1000 peak_import_milliwh=1000 export_milliwh=30",
        "unexpected: billing");
  }

  @Test
  void namesMissingStartOfOutput() throws IOException {
    Files.move(directory.resolve("output/checkpoint-000000000001"), directory.resolve("earlier"));
    assertFailure("the output starts at checkpoint 3", "cannot be verified alone");
  }

  @Test
  void acceptsEachSavedBillOnceUpToTheCompleteCommit() throws IOException {
    writeSuccessorCommit(4, false);
    writeSuccessorCommit(5, true);
    writeSuccessorCommit(6, true);
    assertFailure("first in checkpoint 5", "missing:    billing meter_id=7");

    writeFile("output/checkpoint-000000000004/billing/0.jsonl", formatBillingRow(0, 1));
    assertFailure("first in checkpoint 4", "unexpected: billing meter_id=7");

    writeFile("output/checkpoint-000000000004/billing/0.jsonl", formatBillingRow(30, 2));
    assertThat(verifyOutput().exitCode()).isZero();

    for (int checkpoint : List.of(6, 5)) {
      writeFile(
          "output/checkpoint-%012d/billing/0.jsonl".formatted(checkpoint), formatBillingRow(30, 2));
      assertFailure("first in checkpoint " + checkpoint, "unexpected: billing meter_id=7");
    }
  }

  @Test
  void requiresTheBillsOfAHistoryInACompleteOutputOnly() throws IOException {
    Object[] arguments = {
      "--input",
      directory.resolve("empty.jsonl"),
      "--output",
      directory.resolve("aged"),
      "--history",
      "generate://?meters=3&rounds=2&partitions=1"
    };
    writeFile("empty.jsonl");
    for (String field : List.of("", ",\"complete\":false", ",\"complete\":true")) {
      writeFile(
          "aged/checkpoint-000000000001/commit.json",
          "{\"checkpoint\":1,\"offsets\":{\"0\":0},\"finished\":[]%s}".formatted(field));
      assertThat(CommandResult.runCommand(new VerifyCommand(), arguments).output())
          .contains(field.endsWith("true") ? "missing:    billing" : "OK commits=1");
    }
  }

  /** Appends a commit of a job that has started from checkpoint 3. */
  private void writeSuccessorCommit(int checkpoint, boolean isComplete) throws IOException {
    writeFile(
        "output/checkpoint-%012d/commit.json".formatted(checkpoint),
        "{\"checkpoint\":%d,\"offsets\":{\"0\":5,\"1\":3},\"finished\":[0,1],\"job_id\":\"next\",\"complete\":%b}"
            .formatted(checkpoint, isComplete));
  }

  /**
   * The alarm's minute ends at the minimum watermark of checkpoint 1, and checkpoint 3 has none.
   */
  @Test
  void expectsTheRowsOfATrailingWatermark() throws IOException {
    writeWatermark(1, MONDAY_16_00 + 60_000);
    assertThat(verifyOutput().exitCode()).isZero();
    writeWatermark(1, MONDAY_16_00 + 60_001);
    assertFailure("checkpoint 1 has watermark=" + (MONDAY_16_00 + 60_001));
    writeWatermark(1, MONDAY_16_00);
    assertFailure("unexpected: alarms");

    Files.move(
        directory.resolve("output/checkpoint-000000000001/alarms"),
        directory.resolve("output/checkpoint-000000000003/alarms"));
    assertThat(verifyOutput().exitCode()).isZero();
    writeWatermark(3, MONDAY_16_00 + 899_999);
    assertFailure("checkpoint 3 has watermark=");
    writeWatermark(3, MONDAY_16_00 + 900_000);
    assertFailure("the watermark of the last commit record trails");
    assertThat(verifyOutput("--allow-unpublished").exitCode()).isZero();
  }

  private void writeWatermark(int checkpoint, long watermark) throws IOException {
    Path file = directory.resolve("output/checkpoint-%012d/commit.json".formatted(checkpoint));
    Files.writeString(
        file, Files.readString(file).replaceFirst("].*", "],\"watermark\":" + watermark + "}"));
  }

  @Test
  void rejectsRepeatedRow() throws IOException {
    writeFile("output/checkpoint-000000000001/billing/1.jsonl", formatBillingRow(0, 1));
    assertFailure("unexpected: billing meter_id=7");
  }

  @Test
  void rejectsRowInWrongCheckpoint() throws IOException {
    writeFile("output/checkpoint-000000000001/usage/0.jsonl", formatUsageRow(0, 0, 1));
    writeFile("output/checkpoint-000000000003/usage/0.jsonl", formatUsageRow(1, 30, 2));
    assertFailure("usage differ from the reference in 2 of 2 checkpoints");
  }

  @Test
  void rejectsRevisionsOutOfOrder() throws IOException {
    writeFile(
        "output/checkpoint-000000000003/usage/0.jsonl",
        formatUsageRow(1, 30, 2),
        formatUsageRow(0, 0, 1));
    assertFailure("out of order");
  }

  @Test
  void rejectsExtraField() throws IOException {
    writeFile(
        "output/checkpoint-000000000003/billing/0.jsonl",
        formatBillingRow(30, 2).replace("}", ",\"x\":1}"));
    assertFailure("malformed billing row");
  }

  @Test
  void rejectsUnpublishedInputUnlessAllowed() throws IOException {
    Files.writeString(directory.resolve("input/b.jsonl"), "{}\n", StandardOpenOption.APPEND);
    assertFailure("1 input records lie past the last commit record");
    assertThat(verifyOutput("--allow-unpublished").exitCode()).isZero();
  }

  @Test
  void rejectsPublishedClockJump() throws IOException {
    long year2099 = 4_070_908_800_000L;
    writeFile(
        "input/b.jsonl",
        HEARTBEAT,
        HEARTBEAT,
        HEARTBEAT,
        "{\"received_at\":%d}".formatted(year2099));
    Path commitFile = directory.resolve("output/checkpoint-000000000003/commit.json");
    Files.writeString(commitFile, Files.readString(commitFile).replace("\"1\":3", "\"1\":4"));

    assertFailure("FAILED: partition=1 offset=3 moves the clock");
    assertThat(verifyOutput("--on-clock-jump", "1:3=accept").exitCode()).isZero();
    assertThat(verifyOutput("--on-clock-jump", "1:3=reject").output())
        .contains("missing:    rejected partition=1 offset=3 reason=invalid");
  }

  @Test
  void appliesClockConfirmation() {
    // The jump of 915 s is unconfirmed, so the last reading is on time and has no revision.
    assertThat(verifyWithConfirmation("1m").output())
        .startsWith("FAILED: rows of ")
        .contains("usage");
    assertThat(verifyWithConfirmation("915s").exitCode()).isZero();
  }

  @Test
  void mergesDigestsOfShards() throws IOException {
    assertThat(verifyInShards()).isEqualTo(verifyOutput());
    Files.delete(directory.resolve("output/checkpoint-000000000001/alarms/0.jsonl"));
    assertThat(verifyInShards().output()).startsWith("FAILED: rows of alarms differ");
  }

  @Test
  void mergesOnlyCurrentDigestOfEveryShard() throws IOException {
    List<Path> files =
        IntStream.range(0, 3).mapToObj(shard -> directory.resolve("part-" + shard)).toList();
    for (int shard = 0; shard < 3; shard++)
      assertThat(
              verifyOutput("--shard", shard, "--shards", 3, "--digest", files.get(shard))
                  .exitCode())
          .isZero();
    Object[] merge = {"--merge", files.get(0), files.get(1), files.get(2)};
    assertThat(verifyOutput(merge).exitCode()).isZero();
    assertThat(verifyOutput("--merge", files.get(0), files.get(1)).output())
        .contains("expected one for each shard");
    assertThat(
            verifyOutput("--merge", files.get(0), files.get(1), files.get(2), "--retention", "1d")
                .output())
        .contains("other parameters");

    writeFile("output/checkpoint-000000000003/commit.json", "{");
    assertThat(verifyOutput("--shard", 2, "--shards", 3, "--digest", files.get(2)).exitCode())
        .isOne();
    assertThat(files.get(2)).doesNotExist();
  }

  private CommandResult verifyInShards() {
    for (int shard = 0; shard < 2; shard++) {
      assertThat(
              verifyOutput(
                      "--shard",
                      shard,
                      "--shards",
                      2,
                      "--digest",
                      directory.resolve("digest-" + shard))
                  .exitCode())
          .isZero();
    }
    return verifyOutput("--merge", directory.resolve("digest-0"), directory.resolve("digest-1"));
  }

  private void assertFailure(String... expectedTexts) {
    CommandResult result = verifyOutput();
    assertThat(result.output()).startsWith("FAILED").contains(expectedTexts);
    assertThat(result.exitCode()).isEqualTo(1);
  }

  private CommandResult verifyOutput(Object... flags) {
    return verifyWithConfirmation("0s", flags);
  }

  private CommandResult verifyWithConfirmation(String clockConfirmation, Object... flags) {
    Stream<Object> commonFlags =
        Stream.of(
            "--input",
            directory.resolve("input"),
            "--output",
            directory.resolve("output"),
            "--clock-confirmation",
            clockConfirmation,
            "--feeder-limit-w",
            59);
    return CommandResult.runCommand(
        new VerifyCommand(), Stream.concat(commonFlags, Stream.of(flags)).toArray());
  }

  private static String formatBillingRow(int exportMilliwh, int readingCount) {
    return "{\"meter_id\":7,\"period\":\"2027-01\",\"import_milliwh\":1000,\"peak_import_milliwh\":1000,\"export_milliwh\":%d,\"reading_count\":%d}"
        .formatted(exportMilliwh, readingCount);
  }

  private static String formatUsageRow(int revision, int exportMilliwh, int readingCount) {
    return "{\"meter_id\":7,\"window_start\":%d,\"revision\":%d,\"import_milliwh\":1000,\"export_milliwh\":%d,\"reading_count\":%d}"
        .formatted(MONDAY_16_00, revision, exportMilliwh, readingCount);
  }

  private void writeFile(String name, String... lines) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    Files.write(directory.resolve(name), List.of(lines));
  }
}
