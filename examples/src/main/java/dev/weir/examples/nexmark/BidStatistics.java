package dev.weir.examples.nexmark;

import dev.weir.api.AggregateFunction;
import dev.weir.api.Aggregates;
import dev.weir.api.DataStream;
import dev.weir.api.DistinctValues;
import dev.weir.api.sink.RowFormat;
import dev.weir.examples.nexmark.Event.Bid;
import java.time.LocalDate;
import java.util.List;
import java.util.function.Predicate;

/** Running statistics of each day's bids, in total and for three price ranks. */
final class BidStatistics {
  private static final List<Predicate<Bid>> TOTAL_AND_RANKS =
      List.of(
          _ -> true, bid -> getRank(bid) == 1, bid -> getRank(bid) == 2, bid -> getRank(bid) == 3);
  private static final List<DistinctValues<Bid, Long>> BIDDERS_AND_AUCTIONS =
      List.of(
          DistinctValues.fromSelector(Bid::bidder, Long.class).withFilters(TOTAL_AND_RANKS),
          DistinctValues.fromSelector(Bid::auction, Long.class).withFilters(TOTAL_AND_RANKS));
  private static final AggregateFunction<Bid, Totals> TOTALS =
      Aggregates.reduceRecords(
          Totals.class,
          new Totals(0, 0, 0, Long.MAX_VALUE, 0, 0, 0),
          Totals::fromBid,
          Totals::mergeTotals);

  record Totals(
      long rank1Count,
      long rank2Count,
      long rank3Count,
      long minPrice,
      long maxPrice,
      long priceSum,
      long maxTime) {
    static Totals fromBid(Bid bid) {
      int rank = getRank(bid);
      long price = bid.price();
      return new Totals(
          rank == 1 ? 1 : 0, rank == 2 ? 1 : 0, rank == 3 ? 1 : 0, price, price, price, bid.time());
    }

    static Totals mergeTotals(Totals first, Totals second) {
      return new Totals(
          first.rank1Count + second.rank1Count,
          first.rank2Count + second.rank2Count,
          first.rank3Count + second.rank3Count,
          Math.min(first.minPrice, second.minPrice),
          Math.max(first.maxPrice, second.maxPrice),
          first.priceSum + second.priceSum,
          Math.max(first.maxTime, second.maxTime));
    }

    long getCount() {
      return rank1Count + rank2Count + rank3Count;
    }
  }

  record ChannelDay(String channel, long day) {}

  record AuctionDay(long auction, long day) {}

  /** The statistics of the group {@code key}. */
  private record Row<K>(K key, Totals totals, List<Long> distinctCounts) {}

  private BidStatistics() {}

  /** The bids, distinct bidders and distinct auctions of each day. */
  static void addQuery15(DataStream<Bid> bids) {
    RowFormat<Row<Long>> format =
        new RowFormat<Row<Long>>().withDate("day", row -> LocalDate.ofEpochDay(row.key()));
    bids.partitionByKey(BidStatistics::getDay, Long.class, Bid.class)
        .groupUntil(Days::computeStart, Days.DAY)
        .aggregateRecords("count", TOTALS, BIDDERS_AND_AUCTIONS, Row<Long>::new)
        .discardLateRecords()
        .writeUpsertsByDerivedKey("results", addDistinctCounts(addBidCounts(format)), "day");
  }

  /** The same for each channel, with the minute of its last bid. */
  static void addQuery16(DataStream<Bid> bids) {
    RowFormat<Row<ChannelDay>> format =
        new RowFormat<Row<ChannelDay>>()
            .withString("channel", row -> row.key().channel())
            .withDate("day", row -> LocalDate.ofEpochDay(row.key().day()))
            .withString("minute", row -> Days.formatMinute(row.totals().maxTime()));
    bids.partitionByKey(
            bid -> new ChannelDay(bid.channel(), getDay(bid)), ChannelDay.class, Bid.class)
        .groupUntil(key -> Days.computeStart(key.day()), Days.DAY)
        .aggregateRecords("count", TOTALS, BIDDERS_AND_AUCTIONS, Row<ChannelDay>::new)
        .discardLateRecords()
        .writeUpsertsByDerivedKey(
            "results", addDistinctCounts(addBidCounts(format)), "channel", "day");
  }

  /** The bids and prices of each auction and day. */
  static void addQuery17(DataStream<Bid> bids) {
    RowFormat<Row<AuctionDay>> format =
        addBidCounts(
                new RowFormat<Row<AuctionDay>>()
                    .withLong("auction", row -> row.key().auction())
                    .withDate("day", row -> LocalDate.ofEpochDay(row.key().day())))
            .withLong("min_price", row -> row.totals().minPrice())
            .withLong("max_price", row -> row.totals().maxPrice())
            .withLong("average_price", row -> row.totals().priceSum() / row.totals().getCount())
            .withLong("price_sum", row -> row.totals().priceSum());
    bids.partitionByKey(
            bid -> new AuctionDay(bid.auction(), getDay(bid)), AuctionDay.class, Bid.class)
        .groupUntil(key -> Days.computeStart(key.day()), Days.DAY)
        .aggregateRecords("count", TOTALS, (key, totals) -> new Row<>(key, totals, List.of()))
        .discardLateRecords()
        .writeUpsertsByDerivedKey("results", format, "auction", "day");
  }

  private static <K> RowFormat<Row<K>> addBidCounts(RowFormat<Row<K>> format) {
    return format
        .withLong("total_bids", row -> row.totals().getCount())
        .withLong("rank1_bids", row -> row.totals().rank1Count())
        .withLong("rank2_bids", row -> row.totals().rank2Count())
        .withLong("rank3_bids", row -> row.totals().rank3Count());
  }

  private static <K> RowFormat<Row<K>> addDistinctCounts(RowFormat<Row<K>> format) {
    RowFormat<Row<K>> extended = format;
    int countIndex = 0;
    for (String values : List.of("bidders", "auctions")) {
      for (String filter : List.of("total", "rank1", "rank2", "rank3")) {
        int index = countIndex++;
        extended = extended.withLong(filter + "_" + values, row -> row.distinctCounts().get(index));
      }
    }
    return extended;
  }

  private static long getDay(Bid bid) {
    return Days.computeDay(bid.time());
  }

  private static int getRank(Bid bid) {
    if (bid.price() < 10_000) return 1;
    return bid.price() < 1_000_000 ? 2 : 3;
  }
}
