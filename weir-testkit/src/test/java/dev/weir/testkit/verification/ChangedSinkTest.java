package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Sinks;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A sink that is behind must publish its rows with the types with which they were staged. */
final class ChangedSinkTest {
  record Text(String time) {}

  record Time(Instant time) {}

  private final AdmissionCluster run = new AdmissionCluster("main", "other");
  private final SimulatedSource<Long> numbers = run.cluster.addSource(false);

  @Test
  void refusesInstantForStagedString() {
    run.runScript(
        this::buildPipeline,
        () -> {
          run.addPartition(numbers, List.of(1L));
          run.submitJob(createVersion("text"));
          run.getSink("other").setRefusesCommits(true);
          run.addPartition(numbers, List.of(2L));
          run.cancelJob("job");

          assertThatThrownBy(() -> run.submitJob(createVersion("time")))
              .hasMessageContaining("unpublished output");
          run.getSink("other").setRefusesCommits(false);
          run.submitJob(createVersion("text"));
          run.upgradeJob(createVersion("time"));
          assertThat(run.getSink("other").getPublications())
              .flatMap(publication -> publication.getRows("times"))
              .containsExactly(List.of("day 1"), List.of("day 2"));
        });
  }

  private static JobSubmission createVersion(String type) {
    return AdmissionCluster.createSubmission("job", null, Map.of("type", type), null, 1);
  }

  private Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline =
        new Pipeline(new Sinks(run.getSink("main")).withSink("times", run.getSink("other")));
    var stream = pipeline.readSource("numbers", numbers);
    stream.writeAppends("log", new RowFormat<Long>().withLong("number", number -> number));
    if (arguments.getRequiredSetting("type").equals("text"))
      stream.mapRecords(number -> new Text("day " + number)).writeAppends("times", Text.class);
    else
      stream
          .mapRecords(number -> new Time(Instant.ofEpochSecond(number)))
          .writeAppends("times", Time.class);
    return pipeline;
  }
}
