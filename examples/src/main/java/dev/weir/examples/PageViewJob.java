package dev.weir.examples;

import dev.weir.api.*;
import dev.weir.api.Aggregates;
import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import dev.weir.api.source.EventTime;
import dev.weir.api.window.Windows;
import java.time.Duration;
import java.time.Instant;
import java.util.function.ToLongFunction;

/** Counts the views of each page in each minute. Views may arrive 10 seconds out of order. */
public final class PageViewJob implements Job {
  record View(String page, String user, Instant time) {}

  record Count(String page, Instant minute, long viewCount) {}

  @Override
  public String getName() {
    return "page-views";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    var pipeline = new Pipeline(Connectors.createSinks(arguments, "output"));
    var source = Connectors.createSource(arguments, "input", View.class);
    ToLongFunction<View> time = view -> view.time().toEpochMilli();
    var counts =
        pipeline
            .readSource("views", source, EventTime.fromClock(time, Duration.ofSeconds(10)))
            .windowByKey(View::page, String.class, time, Windows.ofTumbling(Duration.ofMinutes(1)))
            .aggregateRecords(
                "count",
                Aggregates.countRecords(),
                (page, window, count) -> new Count(page, window.getStartInstant(), count));
    counts.writeAppends("counts", Count.class);
    counts.getLateRecords().writeAppends("late", View.class);
    return pipeline;
  }
}
