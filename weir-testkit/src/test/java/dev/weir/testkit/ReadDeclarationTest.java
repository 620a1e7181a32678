package dev.weir.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.ValueState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A read that would misread its function's state is refused before the job starts. */
final class ReadDeclarationTest {
  private record Row(long value) {}

  @Test
  void refusesStateThatFunctionLacksOrEncodesDifferently() {
    assertThatThrownBy(() -> createHarness("totl", Codecs.LONG).runJob())
        .hasMessageContainingAll("The read balance", "totl", "has no such state");
    assertThatThrownBy(() -> createHarness("total", Codecs.STRING).runJob())
        .hasMessageContainingAll(
            "The read balance", Codecs.STRING.getSchema(), Codecs.LONG.getSchema());
  }

  private static JobHarness createHarness(String stateName, Codec<?> codec) {
    TestInput<Long> input = TestInput.fromRecords(List.of(1L));
    return JobHarness.forPipeline(
        connectors -> {
          Pipeline pipeline = new Pipeline(connectors.getSink());
          pipeline
              .readSource("input", connectors.getSource(input))
              .partitionByLongKey(value -> value, Codecs.LONG)
              .declareRead(
                  "balance",
                  registry -> {
                    ValueState<?> state = registry.declareValueState(stateName, codec);
                    return _ -> state.getValue();
                  })
              .applyFunction(
                  "sum",
                  registry -> {
                    ValueState<Long> total = registry.declareValueState("total", Codecs.LONG);
                    return (KeyedFunction<Long, Long, Row>) (value, _) -> total.setValue(value);
                  })
              .writeAppends("rows", Row.class);
          return pipeline;
        });
  }
}
