import dev.weir.api.*;
import dev.weir.api.source.*;
import org.jspecify.annotations.Nullable;

/** Writes whether each response has a score, and writes the invalid records. */
public final class SurveyJob implements Job {
  record Response(long id, @Nullable Long score) {}

  record Result(long id, boolean hasScore) {}

  @Override
  public String getName() {
    return "survey";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    SourceStream<Response> responses = pipeline.readSource("input", Connectors.createSource(arguments, "input", Response.class));
    responses.getInvalidRecords().writeAppends("invalid", InvalidRecord.class);
    responses.mapRecords(response -> new Result(response.id(), response.score() != null)).writeAppends("responses", Result.class);
    return pipeline;
  }
}
