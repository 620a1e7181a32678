package dev.weir.tools;

import dev.weir.api.ConfigurationException;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.InputReader;
import dev.weir.tools.io.RowStream;
import dev.weir.tools.io.SinkOutput;
import dev.weir.tools.io.ValueFormat;
import dev.weir.tools.io.VerificationException;
import dev.weir.tools.load.History;
import dev.weir.tools.verify.ReadChecker;
import dev.weir.tools.verify.Verifier;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Compares the meter job's output with a reference model. */
@Command(
    name = "verify",
    sortOptions = false,
    description =
        "Check the meter job's output against its input at every commit record. Exits with 0 only if it is exact.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class VerifyCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin LocationOptions locations;

  @Option(
      names = "--input-format",
      paramLabel = "FORMAT",
      description = "For Kafka: protobuf (default), json, confluent-protobuf or confluent-json.")
  String inputFormat = "protobuf";

  @Option(
      names = "--on-appended-header",
      paramLabel = "halt|reject",
      description = "For CSV files: the job's flag. Default: halt.")
  String appendedHeaderAction = "halt";

  @Mixin RuleOptions rules;

  @Option(
      names = "--history",
      paramLabel = "URI",
      description = "The generate:// location of the import that the job started from.")
  @Nullable String historyUri;

  @Option(
      names = "--allow-unpublished",
      description = "Accept input records that lie past the last commit record.")
  boolean allowsUnpublished;

  @Option(
      names = "--reads",
      paramLabel = "FILE",
      description = "Also check these answers of the read meter: JSON Lines with key, from and to.")
  @Nullable Path readFile;

  @Mixin ParallelismOptions parallelism;

  @Option(
      names = "--digest",
      paramLabel = "FILE",
      description = "Write this shard's digest instead of a verdict.")
  @Nullable Path digestFile;

  @Option(
      names = "--merge",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Give the verdict from the digests of all shards.")
  List<Path> mergedDigestFiles = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    checkOptions();
    // A shard that fails must not leave the digest of an earlier check.
    if (digestFile != null) Files.deleteIfExists(digestFile);
    PrintWriter out = spec.commandLine().getOut();
    try {
      out.println(verifySinks());
      return 0;
    } catch (VerificationException exception) {
      out.println("FAILED: " + exception.getMessage());
      return 1;
    } finally {
      out.flush();
    }
  }

  private void checkOptions() {
    parallelism.checkOptions();
    if (!List.of("halt", "reject").contains(appendedHeaderAction)) {
      throw new ConfigurationException(
          "Invalid --on-appended-header=%s: expected halt or reject"
              .formatted(appendedHeaderAction));
    }
    if (parallelism.shardCount > 1 && digestFile == null) {
      throw new ConfigurationException(
          "--shards needs --digest FILE; give the files of all shards to --merge");
    }
    var _ = ValueFormat.selectFormat(locations.input, inputFormat);
  }

  private String verifySinks() throws IOException {
    InputReader inputReader = openInput();
    List<SinkOutput> sinks = locations.openOutputs();
    if (sinks.size() == 1) {
      String result = runVerifier(createVerifier(inputReader, sinks.getFirst(), null));
      return digestFile == null ? result + checkReads(sinks) : result;
    }
    if (digestFile != null || !mergedDigestFiles.isEmpty())
      throw new ConfigurationException(
          "--digest and --merge take one --output location; run them for each sink");
    List<String> lines = new ArrayList<>();
    for (SinkOutput sink : sinks) {
      String names =
          sink.streams().stream().map(RowStream::getName).collect(Collectors.joining(","));
      try {
        lines.add(
            runVerifier(createVerifier(inputReader, sink, findOrigin(sink, sinks)))
                + " streams="
                + names);
      } catch (VerificationException exception) {
        throw new VerificationException(
            "the sink of %s: %s".formatted(names, exception.getMessage()));
      }
    }
    return String.join("\n", lines) + checkReads(sinks);
  }

  /**
   * Returns the commit record up to which another sink has had the streams of {@code sink}, or
   * null.
   */
  private static @Nullable Commit findOrigin(SinkOutput sink, List<SinkOutput> sinks)
      throws IOException {
    List<Commit> candidates = new ArrayList<>();
    for (SinkOutput other : sinks) {
      if (!other.equals(sink)) other.findLastCommit(sink.streams()).ifPresent(candidates::add);
    }
    return candidates.stream().max(Comparator.comparingLong(Commit::checkpoint)).orElse(null);
  }

  private InputReader openInput() throws IOException {
    InputReader inputReader =
        InputReader.openInput(
            locations.input,
            ValueFormat.selectFormat(locations.input, inputFormat),
            rules.createDecoder(),
            locations.kafkaConfigFile,
            appendedHeaderAction.equals("reject"));
    if (inputReader.countPartitions() == 0)
      throw new ConfigurationException(
          "--input=%s does not exist or has no partition".formatted(locations.input));
    return inputReader;
  }

  private Verifier createVerifier(InputReader inputReader, SinkOutput sink, @Nullable Commit origin)
      throws IOException {
    return new Verifier(
        inputReader,
        sink,
        origin,
        rules.createRules(),
        historyUri == null ? null : History.parseUri(historyUri),
        parallelism.threadCount);
  }

  private String runVerifier(Verifier verifier) throws IOException {
    if (digestFile != null) {
      verifier
          .computeDigest(parallelism.shardIndex, parallelism.shardCount, rules.describeRules())
          .writeFile(digestFile);
      return "Wrote the digest of shard %d to %s".formatted(parallelism.shardIndex, digestFile);
    }
    Verifier.Summary summary =
        mergedDigestFiles.isEmpty()
            ? verifier.verifyOutput()
            : verifier.verifyDigests(mergedDigestFiles, rules.describeRules());
    if (summary.unpublishedRecordCount() > 0 && !allowsUnpublished) {
      throw new VerificationException(
          "the published rows are exact, but %d input records lie past the last commit record; --allow-unpublished accepts that"
              .formatted(summary.unpublishedRecordCount()));
    }
    if (summary.isTrailing() && !allowsUnpublished) {
      throw new VerificationException(
          "the published rows are exact, but the watermark of the last commit record trails its offsets; --allow-unpublished accepts that");
    }
    return "OK commits=%d records=%d rows=%d"
        .formatted(summary.commitCount(), summary.recordCount(), summary.rowCount());
  }

  private String checkReads(List<SinkOutput> sinks) throws IOException {
    if (readFile == null) return "";
    ReadChecker checker = new ReadChecker();
    checker.recordFile(readFile);
    return " reads=" + checker.checkAnswers(sinks);
  }
}
