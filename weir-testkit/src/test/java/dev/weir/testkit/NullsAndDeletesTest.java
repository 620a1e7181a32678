package dev.weir.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.DataStream;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Sink;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NullsAndDeletesTest {
  /** A delete has a null {@code owner}, which would halt the job if it were read. */
  record Account(
      long id, String owner, @Nullable Long credit, @Nullable String note, boolean closed) {}

  private static final RowFormat<Account> FORMAT =
      RowFormat.forRecord(Account.class).withDeletes("closed");

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "3, 3", "4, 3"})
  void publishesEachKeysLastChangeThroughFailures(long seed, int commitIntervalSeconds) {
    Random random = new Random(seed);
    List<Account> changes = new ArrayList<>();
    Map<Long, Map<String, Object>> expectedRows = new HashMap<>();
    for (int index = 0; index < 2000; index++) {
      long id = random.nextInt(200);
      // The values 0 and "" are also the placeholders of a null.
      Long credit = random.nextBoolean() ? null : Long.valueOf(random.nextInt(2));
      String note = random.nextBoolean() ? null : "a".repeat(random.nextInt(2));
      boolean isClosed = random.nextInt(3) == 0;
      changes.add(new Account(id, isClosed ? null : "owner" + index, credit, note, isClosed));
      Map<String, Object> row = new HashMap<>(Map.of("id", id, "owner", "owner" + index));
      row.put("credit", credit);
      row.put("note", note);
      expectedRows.compute(id, (_, _) -> isClosed ? null : row);
    }

    JobResult result =
        createHarness(
                changes,
                sink ->
                    overrideMethod(
                        sink, "getCommitInterval", Duration.ofSeconds(commitIntervalSeconds)),
                accounts -> {
                  accounts.writeUpserts("keyed", FORMAT, "id");
                  accounts.writeShuffledUpserts("shuffled", FORMAT, "id");
                  accounts
                      .filterRecords(account -> !account.closed())
                      .writeAppends("log", Account.class);
                })
            .withFailures(seed)
            .runJob();

    assertThat(result.getRecoveryCount()).isPositive();
    for (CommitRecord commit : result.getCommits())
      assertThat(result.getRows("keyed", commit))
          .extracting(row -> row.get("id"))
          .doesNotHaveDuplicates();
    assertThat(result.getRows("keyed")).containsExactlyInAnyOrderElementsOf(expectedRows.values());
    assertThat(result.getRows("shuffled"))
        .containsExactlyInAnyOrderElementsOf(expectedRows.values());
    assertThat(result.getRows("log").stream().filter(row -> row.get("credit") == null).count())
        .isEqualTo(
            changes.stream().filter(change -> !change.closed() && change.credit() == null).count());
  }

  @Test
  void showsDeleteWithItsKeyAmongRowsOfCommit() {
    JobResult result =
        createHarness(
                List.of(new Account(7, null, 1L, "a", true)),
                sink -> sink,
                accounts -> accounts.writeUpserts("accounts", FORMAT, "id"))
            .runJob();
    assertThat(
            result.getCommits().stream()
                .flatMap(commit -> result.getRows("accounts", commit).stream()))
        .containsExactly(Map.of("id", 7L, "weir_deleted", true));
  }

  @Test
  void refusesNullableKeyAndDeletesInAppends() {
    assertRefused(
        sink -> sink,
        accounts -> accounts.writeUpserts("accounts", FORMAT, "id", "note"),
        "note of the stream accounts is nullable and cannot be a key");
    assertRefused(
        sink -> sink,
        accounts -> accounts.writeAppends("accounts", FORMAT),
        "must be written with writeUpserts");
    assertThatThrownBy(() -> RowFormat.forRecord(Account.class).withDeletes("owner"))
        .hasMessageContaining("must be a boolean");
  }

  @Test
  void refusesSinkThatWouldWritePlaceholders() {
    assertRefused(
        sink -> overrideMethod(sink, "supportsNullsAndDeletes", false),
        accounts -> accounts.writeAppends("accounts", Account.class),
        "has nullable columns or deletes");
  }

  private static Sink overrideMethod(Sink sink, String name, Object result) {
    return (Sink)
        Proxy.newProxyInstance(
            Sink.class.getClassLoader(),
            new Class<?>[] {Sink.class},
            (_, method, arguments) -> {
              try {
                return method.getName().equals(name) ? result : method.invoke(sink, arguments);
              } catch (InvocationTargetException exception) {
                throw exception.getCause();
              }
            });
  }

  private static void assertRefused(
      UnaryOperator<Sink> sinkWrapper, Consumer<DataStream<Account>> outputs, String message) {
    assertThatThrownBy(() -> createHarness(List.of(), sinkWrapper, outputs).runJob())
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(message);
  }

  private static JobHarness createHarness(
      List<Account> changes,
      UnaryOperator<Sink> sinkWrapper,
      Consumer<DataStream<Account>> outputs) {
    TestInput<Account> input = new TestInput<Account>(1).addRecords(0, changes);
    return JobHarness.forPipeline(
        connectors -> {
          Pipeline pipeline = new Pipeline(sinkWrapper.apply(connectors.getSink()));
          outputs.accept(
              pipeline
                  .readSource("changes", connectors.getSource(input))
                  .partitionByLongKey(Account::id, Codecs.forRecord(Account.class))
                  .<Account>applyFunction(
                      "copy", _ -> (account, context) -> context.emitRecord(account)));
          return pipeline;
        });
  }
}
