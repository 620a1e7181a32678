package dev.weir.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.FunctionStream;
import dev.weir.api.JobHaltedException;
import dev.weir.api.OutputTag;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.RowFormat;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class SideOutputTest {
  private static final TestInput<Long> INPUT = TestInput.fromRecords(List.of(1L, 2L, 3L));
  private static final RowFormat<Long> FORMAT = new RowFormat<Long>().withLong("id", id -> id);

  @Test
  void routesRecordsByTagName() {
    JobResult result =
        runJob(
            stream -> {
              stream.getSideOutput(createTag("odd")).writeAppends("odd", FORMAT);
              stream.getSideOutput(createTag("even")).discardRecords();
            });
    assertThat(result.getRows("odd")).extracting(row -> row.get("id")).containsExactly(1L, 3L);
  }

  @Test
  void feedsSeveralConsumersOfOneTag() {
    OutputTag<Long> tag = createTag("even");
    JobResult result =
        runJob(
            stream -> {
              stream.getSideOutput(createTag("odd")).discardRecords();
              stream.getSideOutput(tag).writeAppends("first", FORMAT);
              stream.getSideOutput(tag).writeAppends("second", FORMAT);
            });
    assertThat(result.getRows("first")).hasSize(1).isEqualTo(result.getRows("second"));
  }

  @Test
  void refusesTwoSideOutputsWithOneName() {
    assertThatThrownBy(
            () ->
                runJob(
                    stream -> {
                      stream.getSideOutput(createTag("odd")).writeAppends("first", FORMAT);
                      stream.getSideOutput(createTag("odd")).writeAppends("second", FORMAT);
                    }))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("two OutputTag objects named \"odd\"");
  }

  @Test
  void haltsAtRecordForTagWithoutConsumer() {
    assertThatThrownBy(
            () ->
                runJob(
                    stream -> stream.getSideOutput(createTag("odd")).writeAppends("odd", FORMAT)))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContainingAll(
            "function split", "side output \"even\"", "[odd]", "discardRecords");
  }

  @Test
  void haltsAtRecordForMainOutputThatAloneHasNoConsumer() {
    assertThatThrownBy(
            () ->
                runJob(
                    stream ->
                        stream
                            .getSideOutput(createTag("odd"))
                            .partitionByLongKey(id -> id, Codecs.LONG)
                            .<Long>applyFunction(
                                "copy", _ -> (id, context) -> context.emitRecord(id))
                            .getSideOutput(createTag("side"))
                            .unionWith(stream.getSideOutput(createTag("even")))
                            .writeAppends("ids", FORMAT)))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContainingAll("function copy", "main output");
  }

  private static OutputTag<Long> createTag(String name) {
    return new OutputTag<>(String.valueOf(name.toCharArray()));
  }

  private static JobResult runJob(Consumer<FunctionStream<Long>> consumerBuilder) {
    return JobHarness.forPipeline(
            connectors -> {
              Pipeline pipeline = new Pipeline(connectors.getSink());
              consumerBuilder.accept(
                  pipeline
                      .readSource("ids", connectors.getSource(INPUT))
                      .applyFunction(
                          "split",
                          (id, context) ->
                              context.emitRecord(createTag(id % 2 == 0 ? "even" : "odd"), id)));
              return pipeline;
            })
        .runJob();
  }
}
