package dev.weir.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.KeyedContext;
import dev.weir.api.Pipeline;
import dev.weir.api.TableChange;
import dev.weir.api.internal.table.RowImage;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A deferrable key lets a transaction give one key two rows, of which a topic keeps neither. */
final class KeyShiftTest {
  enum Form {
    KEYED_TABLE,
    BROADCAST_TABLE,
    CHANGE_STREAM
  }

  record Item(String note) {}

  private static final long NONE = RowImage.NO_POSITION;
  private static final TestInput<Long> KEYS = TestInput.fromRecords(List.of(1L));

  @ParameterizedTest
  @EnumSource
  void haltsIfTransactionDeletesOneOfTwoRows(Form form) {
    for (List<TableChange<Long, Item>> changes :
        List.of(
            List.of(
                createInsert("a", "1", NONE),
                createInsert("b", "2", NONE),
                createDelete("a", "2", NONE)),
            List.of(
                createUpdate("a", "1", 10), createInsert("a", "2", 20), createDelete("a", "2", 21)),
            List.of(
                createInsert("a", "1", 10), createInsert("b", "2", 20), createDelete("b", "2", 21)),
            List.of(
                createInsert("a", "1", NONE),
                new RowImage<>(new Item("a"), "2", 20)
                    .markKeyUpdate()
                    .attachTo(new TableChange<>(1L, new Item("a"))),
                createUpdate("c", "2", 21),
                createDelete("c", "2", 22)))) {
      assertThatThrownBy(() -> runJob(form, changes))
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContaining("deferrable primary key");
    }
  }

  @ParameterizedTest
  @EnumSource
  void acceptsRepeatOfAnyRangeOfChanges(Form form) {
    List<TableChange<Long, Item>> log =
        List.of(
            createInsert("a", "1", 10),
            createDelete("a", "1", 11),
            createInsert("a", "2", 20),
            createUpdate("b", "3", 30),
            createDelete("b", "3", 31));
    for (int start = 0; start < log.size(); start++) {
      for (int end = start + 1; end <= log.size(); end++) {
        var changes = Stream.concat(log.stream().limit(end), log.stream().skip(start)).toList();
        assertThat(runJob(form, changes).getRows("rows")).isEmpty();
      }
    }
  }

  /** An earlier release has stored no position, and an incremental snapshot has none. */
  @ParameterizedTest
  @EnumSource
  void acceptsRepeatOverRowWithoutPosition(Form form) {
    List<TableChange<Long, Item>> changes =
        List.of(
            new TableChange<>(1L, new Item("b")),
            createInsert("a", "1", 10),
            createDelete("a", "1", 11),
            createInsert("b", "2", 20));
    assertThat(runJob(form, changes).getRows("rows")).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource
  void acceptsInsertAfterGapThatMayHaveHeldDelete(Form form) {
    List<TableChange<Long, Item>> changes =
        List.of(
            createInsert("a", "1", 10),
            RowImage.markGap(createInsert("b", "3", 30), 1),
            createDelete("a", "3", 31));
    assertThat(runJob(form, changes).getRows("rows")).isEmpty();
  }

  /** Debezium fills the columns of a delete that are outside the replica identity. */
  @ParameterizedTest
  @EnumSource
  void acceptsRepeatOverRowThatEqualsFillerValues(Form form) {
    List<TableChange<Long, Item>> changes =
        List.of(
            createInsert("", "2", 20),
            createInsert("a", "1", 10),
            createDelete("", "1", 11),
            createInsert("", "2", 20));
    assertThat(runJob(form, changes).getRows("rows")).hasSize(1);
  }

  private static TableChange<Long, Item> createInsert(
      String note, String transaction, long position) {
    return new RowImage<>(new Item(note), transaction, position)
        .attachTo(new TableChange<>(1L, new Item(note)));
  }

  private static TableChange<Long, Item> createUpdate(
      String note, String transaction, long position) {
    return new RowImage<Item>(null, transaction, position)
        .attachTo(new TableChange<>(1L, new Item(note)));
  }

  private static TableChange<Long, Item> createDelete(
      String note, String transaction, long position) {
    return new RowImage<>(new Item(note), transaction, position)
        .attachTo(TableChange.createDeletion(1L));
  }

  private static JobResult runJob(Form form, List<TableChange<Long, Item>> changes) {
    var input = TestInput.fromRecords(changes);
    return JobHarness.forPipeline(connectors -> buildPipeline(form, input, connectors)).runJob();
  }

  private static Pipeline buildPipeline(
      Form form, TestInput<TableChange<Long, Item>> changes, TestConnectors connectors) {
    Pipeline pipeline = new Pipeline(connectors.getSink());
    var source = connectors.getTableSource(changes);
    if (form == Form.CHANGE_STREAM) {
      pipeline.readChanges("items", source, Long.class, Item.class).writeChanges("rows", "id");
      return pipeline;
    }
    var keys =
        pipeline
            .readSource("keys", connectors.getSource(KEYS))
            .partitionByKey(key -> key, Long.class, Long.class);
    if (form == Form.KEYED_TABLE) {
      var table = pipeline.readKeyedTable("items", source, Long.class, Item.class);
      keys.connectTable(table)
          .<Item>applyFunction(
              "look-up", _ -> (_, context) -> emitItem(table.getRow(context), context))
          .writeAppends("rows", Item.class);
    } else {
      var table = pipeline.readBroadcastTable("items", source, Long.class, Item.class);
      keys.connectTable(table)
          .<Item>applyFunction(
              "look-up", _ -> (key, context) -> emitItem(table.getRow(key, context), context))
          .writeAppends("rows", Item.class);
    }
    return pipeline;
  }

  private static void emitItem(@Nullable Item item, KeyedContext<Long, Item> context) {
    if (item != null) context.emitRecord(item);
  }
}
