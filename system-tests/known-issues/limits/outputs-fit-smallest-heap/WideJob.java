import dev.weir.api.*;
import dev.weir.api.sink.*;
import java.util.*;

/** Writes rows with 1,000 columns of distinct values. The first columns are those of LoadJob. */
public final class WideJob implements Job {
  public record Event(long part, long pos) {}

  @Override
  public String getName() {
    return "load";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    long keyCount = arguments.getLong("keys", 1);
    List<Column<Event>> columns = new ArrayList<>(List.of(
        new Column.OfLong<>("part", Event::part), new Column.OfLong<>("pos", Event::pos),
        new Column.OfLong<>("count", event -> event.pos() / keyCount + 1), new Column.OfLong<>("time", event -> event.pos() % 7 * 86_400_000L)));
    for (int index = columns.size(); index < 1000; index++) {
      long factor = (2 * index + 1) * 0x9E3779B97F4A7C15L;
      columns.add(new Column.OfLong<>("value_" + index, event -> (4 * event.pos() + event.part()) * factor));
    }
    Pipeline pipeline = new Pipeline(Connectors.createSinks(arguments, "output"));
    pipeline.readSource("events", new SequenceSource<>(4, 0, 1000, arguments.getLong("records", 0), Event::new))
        .writeAppends("rows", new RowFormat<>(columns, Map.of(), null), "pos");
    return pipeline;
  }
}
