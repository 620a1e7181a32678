package dev.weir.cli.testing;

import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import java.util.ServiceLoader;

/** Writes a parameter that it keeps in a static field, and whether its jar's services are found. */
public final class CountingRateJob implements Job {
  private record Row(String rate, boolean hasFactoryService, boolean hasRecordService) {}

  private static volatile String rate = "";

  @Override
  public String getName() {
    return "rate";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    rate =
        arguments.getString("rate", "")
            + arguments.getString("wait", "")
            + arguments.getString("settings", "");
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource("numbers", new CountingSource(50, 1))
        .partitionByKey(number -> number % 2, Codecs.LONG, Codecs.LONG)
        .applyFunction(
            "rates",
            _ -> {
              boolean hasFactoryService = hasService();
              return (KeyedFunction<Long, Long, Row>)
                  (_, context) ->
                      context.emitRecord(new Row(rate, hasFactoryService, hasService()));
            })
        .writeAppends("rows", Row.class);
    return pipeline;
  }

  private static boolean hasService() {
    return ServiceLoader.load(Job.class).stream()
        .anyMatch(provider -> provider.type().equals(CountingRateJob.class));
  }
}
