package dev.weir.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.TableChange;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.ListState;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A function that breaks a precondition of the API halts the job, and the halt names it. */
final class ApiPreconditionTest {
  private record Row(long value) {}

  private static JobHarness createHarness(
      Function<StateRegistry, KeyedFunction<Long, Long, Row>> factory) {
    TestInput<Long> input = TestInput.fromRecords(List.of(1L, 2L));
    return JobHarness.forPipeline(
        connectors -> {
          Pipeline pipeline = new Pipeline(connectors.getSink());
          pipeline
              .readSource("input", connectors.getSource(input))
              .partitionByLongKey(_ -> 0, Codecs.LONG)
              .applyFunction("function", factory)
              .writeAppends("rows", Row.class);
          return pipeline;
        });
  }

  private static JobHarness createMapHarness(Consumer<MapState<Long, Long>> action) {
    return createHarness(
        registry -> {
          MapState<Long, Long> map = registry.declareMapState("buffer", Codecs.LONG, Codecs.LONG);
          return (value, context) -> {
            map.putValue(value, value);
            map.forEachEntry(
                (_, entry) -> {
                  action.accept(map);
                  context.emitRecord(new Row(entry));
                });
            map.clearEntries();
          };
        });
  }

  private static JobHarness createListHarness(Consumer<ListState<Long>> action) {
    return createHarness(
        registry -> {
          ListState<Long> list = registry.declareListState("buffer", Codecs.LONG);
          return (value, _) -> {
            list.addValue(value);
            list.forEachValue(_ -> action.accept(list));
          };
        });
  }

  private static JobHarness createPrefetchHarness(
      BiConsumer<ValueState<Long>, KeyedContext<Long, Row>> action) {
    return createHarness(
        registry -> {
          ValueState<Long> state = registry.declareValueState("value", Codecs.LONG);
          return new KeyedFunction<>() {
            @Override
            public void prefetchState(Long value, KeyedContext<Long, Row> context) {
              action.accept(state, context);
            }

            @Override
            public void processRecord(Long value, KeyedContext<Long, Row> context) {
              state.setValue(value);
            }
          };
        });
  }

  @Test
  void haltsAtChangeOfIteratedMap() {
    List<Consumer<MapState<Long, Long>>> changes =
        List.of(map -> map.removeValue(1L), map -> map.putValue(3L, 3L), MapState::clearEntries);
    for (Consumer<MapState<Long, Long>> change : changes) {
      assertThatThrownBy(createMapHarness(change)::runJob)
          .hasMessageContainingAll("forEachEntry", "buffer");
    }
  }

  @Test
  void allowsNestedReadsAndLaterChanges() {
    assertThat(createMapHarness(map -> map.forEachEntry((_, _) -> {})).runJob().getRows("rows"))
        .extracting(row -> row.get("value"))
        .containsExactly(1L, 2L);
  }

  @Test
  void haltsAtChangeOfIteratedList() {
    assertThatThrownBy(createListHarness(list -> list.addValue(3L))::runJob)
        .hasMessageContainingAll("forEachValue", "buffer");
    assertThatThrownBy(createListHarness(ListState::clearValues)::runJob)
        .hasMessageContainingAll("forEachValue", "buffer");
  }

  @Test
  void haltsAtEffectOfPrefetch() {
    List<BiConsumer<ValueState<Long>, KeyedContext<Long, Row>>> effects =
        List.of(
            (state, _) -> state.setValue(0L),
            (_, context) -> context.registerTimer(0),
            (_, context) -> context.emitRecord(new Row(0)));
    for (BiConsumer<ValueState<Long>, KeyedContext<Long, Row>> effect : effects)
      assertThatThrownBy(createPrefetchHarness(effect)::runJob)
          .hasMessageContaining("prefetchState");
  }

  @Test
  void refusesNullAsTableRow() {
    assertThatThrownBy(() -> new TableChange<>("basic", null))
        .hasMessageContaining("createDeletion");
  }
}
