package dev.weir.examples.nexmark;

import dev.weir.api.Aggregates;
import dev.weir.api.DataStream;
import dev.weir.api.window.Windows;
import dev.weir.examples.nexmark.Event.Bid;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The queries that select the highest or latest bids. */
final class BidRankings {
  private static final Duration WINDOW_SIZE = Duration.ofSeconds(10);
  private static final int TOP_COUNT = 10;

  record HighestBid(long auction, long bidder, long price, long time, String extra) {}

  /** The bids that share the highest price. */
  record Maximum(long price, List<HighestBid> bids) {
    static Maximum fromBid(Bid bid) {
      return new Maximum(
          bid.price(),
          List.of(
              new HighestBid(bid.auction(), bid.bidder(), bid.price(), bid.time(), bid.extra())));
    }

    static Maximum mergeMaximums(Maximum first, Maximum second) {
      if (first.price != second.price) return first.price > second.price ? first : second;
      return new Maximum(
          first.price, Stream.concat(first.bids.stream(), second.bids.stream()).toList());
    }
  }

  record BidderAndAuction(long bidder, long auction) {}

  record RankedBid(
      long auction,
      long bidder,
      long price,
      String channel,
      String url,
      long time,
      String extra,
      long rank) {
    RankedBid(int rank, Bid bid) {
      this(
          bid.auction(),
          bid.bidder(),
          bid.price(),
          bid.channel(),
          bid.url(),
          bid.time(),
          bid.extra(),
          rank);
    }
  }

  private BidRankings() {}

  /** The highest bids of each 10 seconds. */
  static void addQuery7(DataStream<Bid> bids) {
    bids.windowByKey(_ -> 0L, Long.class, Bid::time, Windows.ofTumbling(WINDOW_SIZE))
        .aggregateRecords(
            "highest",
            Aggregates.reduceRecords(
                Maximum.class, new Maximum(0, List.of()), Maximum::fromBid, Maximum::mergeMaximums),
            (_, _, maximum) -> maximum.bids())
        .discardLateRecords()
        .flatMapRecords(highestBids -> highestBids)
        .writeAppends("results", HighestBid.class);
  }

  /** Each bidder's last bid for each auction, and the highest among those of one millisecond. */
  static void addQuery18(DataStream<Bid> bids) {
    Comparator<Bid> order = Comparator.comparingLong(Bid::time).thenComparingLong(Bid::price);
    bids.partitionByKey(
            bid -> new BidderAndAuction(bid.bidder(), bid.auction()),
            BidderAndAuction.class,
            Bid.class)
        .groupUnbounded()
        .aggregateRecords(
            "last",
            Aggregates.selectTop(1, order.reversed(), Bid.class),
            (_, last) -> last.getFirst())
        .writeUpserts("results", Bid.class, "auction", "bidder");
  }

  /** The 10 highest bids for each auction. */
  static void addQuery19(DataStream<Bid> bids) {
    bids.partitionByKey(Bid::auction, Long.class, Bid.class)
        .groupUnbounded()
        .selectTop("top", TOP_COUNT, Bid::price, (_, rank, bid) -> new RankedBid(rank, bid))
        .writeUpserts("results", RankedBid.class, "auction", "rank");
  }
}
