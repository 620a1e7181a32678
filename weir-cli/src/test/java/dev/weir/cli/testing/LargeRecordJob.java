package dev.weir.cli.testing;

import dev.weir.api.Aggregates;
import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.source.EventTime;
import dev.weir.api.window.Windows;
import java.time.Duration;

/** Creates one large record for each input record, and passes it to {@code --target}. */
public final class LargeRecordJob implements Job {
  public enum Target {
    SHUFFLE,
    UPSERTS,
    WINDOW
  }

  public record Event(long id) {}

  public record Document(long id, int length, String text) {}

  public record Result(long id, int length) {}

  @Override
  public String getName() {
    return "large";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    int textLength = Integer.parseInt(arguments.findSetting("text-length").orElseThrow());
    KeyedFunction<Long, Event, Document> expander =
        (event, context) ->
            context.emitRecord(new Document(event.id(), textLength, "x".repeat(textLength)));
    KeyedFunction<Long, Document, Result> measurer =
        (document, context) ->
            context.emitRecord(new Result(document.id(), document.text().length()));
    var documents =
        pipeline
            .readSource(
                "events",
                Connectors.createSource(arguments, "input", Event.class),
                EventTime.fromClock(Event::id, Duration.ZERO))
            .partitionByKey(Event::id, Long.class, Event.class)
            .applyFunction("expand", _ -> expander);
    switch (Target.valueOf(arguments.findSetting("target").orElseThrow())) {
      case SHUFFLE ->
          documents
              .partitionByKey(Document::id, Long.class, Document.class)
              .applyFunction("measure", _ -> measurer)
              .writeAppends("rows", Result.class);
      case UPSERTS -> documents.writeUpserts("rows", Document.class, "id");
      case WINDOW -> {
        var results =
            documents
                .windowByKey(
                    Document::id,
                    Long.class,
                    Document::id,
                    Windows.ofTumbling(Duration.ofMillis(1)))
                .aggregateRecords(
                    "concatenate",
                    Aggregates.reduceRecords(String.class, "", Document::text, String::concat),
                    (id, _, text) -> new Result(id, text.length()));
        results.discardLateRecords();
        results.writeAppends("rows", Result.class);
      }
    }
    return pipeline;
  }
}
