package dev.weir.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.examples.PageViewJob.View;
import dev.weir.testkit.JobHarness;
import dev.weir.testkit.JobResult;
import dev.weir.testkit.TestInput;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PageViewJobTest {
  @Test
  void countsViewsAndSeparatesLateOnes() {
    List<View> views =
        List.of(
            new View("/home", "ada", Instant.parse("2027-01-04T09:00:05Z")),
            new View("/home", "ben", Instant.parse("2027-01-04T09:01:09Z")),
            new View("/home", "cy", Instant.parse("2027-01-04T09:00:59Z")),
            new View("/docs", "ben", Instant.parse("2027-01-04T09:01:10Z")),
            new View("/home", "dee", Instant.parse("2027-01-04T09:00:59Z")));

    JobResult result =
        JobHarness.forJob(new PageViewJob())
            .withInput("input", TestInput.fromRecords(views))
            .withFailures(1)
            .runJob();

    assertThat(result.getRows("counts"))
        .containsExactlyInAnyOrder(
            Map.of("page", "/home", "minute", "2027-01-04T09:00:00Z", "view_count", 2L),
            Map.of("page", "/home", "minute", "2027-01-04T09:01:00Z", "view_count", 1L),
            Map.of("page", "/docs", "minute", "2027-01-04T09:01:00Z", "view_count", 1L));
    assertThat(result.getRows("late"))
        .containsExactly(Map.of("page", "/home", "user", "dee", "time", "2027-01-04T09:00:59Z"));
  }
}
