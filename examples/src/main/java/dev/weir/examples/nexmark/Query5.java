package dev.weir.examples.nexmark;

import dev.weir.api.Aggregates;
import dev.weir.api.DataStream;
import dev.weir.api.window.Windows;
import dev.weir.examples.nexmark.Event.Bid;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Hot items: which auctions had the most bids in the last 10 seconds, every 2 seconds? A sliding
 * window counts each auction's bids, and a chained window selects the highest counts.
 */
final class Query5 {
  private static final Duration SIZE = Duration.ofSeconds(10);
  private static final Duration SLIDE = Duration.ofSeconds(2);

  record AuctionCount(long windowEnd, long auction, long bidCount) {}

  /** The auctions that share the highest count. */
  record Maximum(long bidCount, List<Long> auctions) {
    static Maximum mergeMaximums(Maximum first, Maximum second) {
      if (first.bidCount != second.bidCount)
        return first.bidCount > second.bidCount ? first : second;
      return new Maximum(
          first.bidCount,
          Stream.concat(first.auctions.stream(), second.auctions.stream()).toList());
    }

    List<AuctionCount> listCounts(long windowEnd) {
      return auctions.stream()
          .map(auction -> new AuctionCount(windowEnd, auction, bidCount))
          .toList();
    }
  }

  private Query5() {}

  static void addQuery(DataStream<Event> events) {
    events
        .selectRecords(Bid.class)
        .windowByKey(Bid::auction, Long.class, Bid::time, Windows.ofSliding(SIZE, SLIDE))
        .aggregateRecords(
            "count",
            Aggregates.countRecords(),
            (auction, window, bidCount) -> new AuctionCount(window.end(), auction, bidCount))
        .discardLateRecords()
        .windowByKey(
            AuctionCount::windowEnd,
            Long.class,
            count -> count.windowEnd() - 1,
            Windows.ofTumbling(SLIDE))
        .aggregateRecords(
            "maximum",
            Aggregates.reduceRecords(
                Maximum.class,
                new Maximum(0, List.of()),
                count -> new Maximum(count.bidCount(), List.of(count.auction())),
                Maximum::mergeMaximums),
            (windowEnd, _, maximum) -> maximum.listCounts(windowEnd))
        .discardLateRecords()
        .flatMapRecords(counts -> counts)
        .writeAppends("results", AuctionCount.class);
  }
}
