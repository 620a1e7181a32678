package dev.weir.examples.nexmark;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Connectors;
import dev.weir.api.DataStream;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import dev.weir.api.source.EventTime;
import dev.weir.examples.nexmark.Event.Bid;
import java.time.Duration;

/**
 * Runs the query {@code --query} over {@code --events} generated events, and writes the stream
 * {@code results}. The events of a partition are in time order, so no record is late.
 */
public final class NexmarkJob implements Job {
  public static final Duration ALLOWED_DELAY = Duration.ofSeconds(4);

  @Override
  public String getName() {
    return "nexmark";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    int partitionCount = (int) readCount(arguments, "partitions", 4, 4096);
    EventGenerator generator =
        new EventGenerator(
            partitionCount, readCount(arguments, "events-per-second", 100_000, 1_000_000_000));
    long eventCount = readCount(arguments, "events", 10_000_000, 1_000_000_000_000L);
    Pipeline pipeline = new Pipeline(Connectors.createSinks(arguments, "output"));
    DataStream<Event> events =
        pipeline.readSource(
            "events",
            new GeneratorSource(generator, eventCount / partitionCount),
            EventTime.fromClock(Event::time, ALLOWED_DELAY).withMaxDrift(Duration.ofSeconds(20)));
    addQuery(arguments.getString("query", "5"), events, generator);
    return pipeline;
  }

  static void addQuery(String query, DataStream<Event> events, EventGenerator generator) {
    Duration maxAuctionDuration = Duration.ofMillis(generator.computeMaxAuctionMillis());
    switch (query) {
      case "0" -> BidProjections.addQuery0(selectBids(events));
      case "1" -> BidProjections.addQuery1(selectBids(events));
      case "2" -> BidProjections.addQuery2(selectBids(events));
      case "3" -> Query3.addQuery(events);
      case "4" -> WinningBids.addQuery4(events, maxAuctionDuration);
      case "5" -> Query5.addQuery(events);
      case "6" -> WinningBids.addQuery6(events, maxAuctionDuration);
      case "7" -> BidRankings.addQuery7(selectBids(events));
      case "8" -> Query8.addQuery(events);
      case "9" -> WinningBids.addQuery9(events, maxAuctionDuration);
      case "10" -> BidProjections.addQuery10(selectBids(events));
      case "11" -> Query11.addQuery(events);
      case "13" -> BidProjections.addQuery13(selectBids(events));
      case "14" -> BidProjections.addQuery14(selectBids(events));
      case "15" -> BidStatistics.addQuery15(selectBids(events));
      case "16" -> BidStatistics.addQuery16(selectBids(events));
      case "17" -> BidStatistics.addQuery17(selectBids(events));
      case "18" -> BidRankings.addQuery18(selectBids(events));
      case "19" -> BidRankings.addQuery19(selectBids(events));
      case "20" -> Query20.addQuery(events);
      case "21" -> BidProjections.addQuery21(selectBids(events));
      case "22" -> BidProjections.addQuery22(selectBids(events));
      default ->
          throw new ConfigurationException(
              "Invalid --query=%s: expected 0 to 22, except 12, which needs processing time"
                  .formatted(query));
    }
  }

  private static DataStream<Bid> selectBids(DataStream<Event> events) {
    return events.selectRecords(Bid.class);
  }

  private static long readCount(
      JobArguments arguments, String name, long defaultValue, long maxValue) {
    long value = arguments.getLong(name, defaultValue);
    if (value < 1 || value > maxValue) {
      throw new ConfigurationException(
          "Invalid --%s=%d: expected 1 to %d".formatted(name, value, maxValue));
    }
    return value;
  }
}
