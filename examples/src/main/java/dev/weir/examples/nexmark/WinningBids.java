package dev.weir.examples.nexmark;

import dev.weir.api.Aggregates;
import dev.weir.api.DataStream;
import dev.weir.api.KeyedStream;
import dev.weir.api.window.Windows;
import dev.weir.examples.nexmark.Event.Auction;
import dev.weir.examples.nexmark.Event.Bid;
import java.time.Duration;
import java.util.Comparator;

/** The queries on each auction's highest bid between its start and its expiry. */
final class WinningBids {
  private static final int RECENT_SALE_COUNT = 10;

  record Terms(long id, long seller, long category, long time, long expires) {}

  record Offer(long auction, long price, long time) {}

  record Match(Terms terms, Offer offer) {}

  record Sale(Terms terms, long price) {}

  record Total(long sum, long count) {}

  record CategoryAverage(long category, long averagePrice) {}

  record SellerAverage(long seller, long averagePrice) {}

  record AuctionKey(long id, long expires) {}

  record FullOffer(long auction, long bidder, long price, long time, String extra) {}

  record WinningBid(
      long id,
      String itemName,
      String description,
      long initialBid,
      long reserve,
      long time,
      long expires,
      long seller,
      long category,
      String extra,
      long bidder,
      long price,
      long bidTime,
      String bidExtra) {
    WinningBid(Auction auction, FullOffer bid) {
      this(
          auction.id(),
          auction.itemName(),
          auction.description(),
          auction.initialBid(),
          auction.reserve(),
          auction.time(),
          auction.expires(),
          auction.seller(),
          auction.category(),
          auction.extra(),
          bid.bidder(),
          bid.price(),
          bid.time(),
          bid.extra());
    }
  }

  private WinningBids() {}

  /** The average closing price of each category. */
  static void addQuery4(DataStream<Event> events, Duration maxAuctionDuration) {
    selectSales(events, maxAuctionDuration)
        .partitionByKey(sale -> sale.terms().category(), Long.class, Sale.class)
        .groupUnbounded()
        .aggregateRecords(
            "average",
            Aggregates.reduceRecords(
                Total.class,
                new Total(0, 0),
                sale -> new Total(sale.price(), 1),
                (first, second) ->
                    new Total(first.sum() + second.sum(), first.count() + second.count())),
            (category, total) -> new CategoryAverage(category, total.sum() / total.count()))
        .writeUpserts("results", CategoryAverage.class, "category");
  }

  /** The average closing price of each seller's last 10 auctions. */
  static void addQuery6(DataStream<Event> events, Duration maxAuctionDuration) {
    Comparator<Sale> closingOrder =
        Comparator.comparingLong((Sale sale) -> sale.terms().expires())
            .thenComparingLong(sale -> sale.terms().id());
    selectSales(events, maxAuctionDuration)
        .partitionByKey(sale -> sale.terms().seller(), Long.class, Sale.class)
        .groupUnbounded()
        .aggregateRecords(
            "average",
            Aggregates.selectTop(RECENT_SALE_COUNT, closingOrder.reversed(), Sale.class),
            (seller, sales) ->
                new SellerAverage(
                    seller, sales.stream().mapToLong(Sale::price).sum() / sales.size()))
        .writeUpserts("results", SellerAverage.class, "seller");
  }

  /** Each auction with its highest bid so far. */
  static void addQuery9(DataStream<Event> events, Duration maxAuctionDuration) {
    KeyedStream<Long, FullOffer> offers =
        events
            .selectRecords(Bid.class)
            .mapRecords(
                bid ->
                    new FullOffer(
                        bid.auction(), bid.bidder(), bid.price(), bid.time(), bid.extra()))
            .partitionByKey(FullOffer::auction, Long.class, FullOffer.class);
    events
        .selectRecords(Auction.class)
        .partitionByKey(Auction::id, Long.class, Auction.class)
        .matchInterval(offers, Auction::time, FullOffer::time, Duration.ZERO, maxAuctionDuration)
        .joinInner("join", WinningBid::new)
        .discardLateRecords()
        .filterRecords(bid -> bid.bidTime() <= bid.expires())
        .partitionByKey(
            bid -> new AuctionKey(bid.id(), bid.expires()), AuctionKey.class, WinningBid.class)
        .groupUntil(AuctionKey::expires, Duration.ofMillis(1))
        .aggregateRecords(
            "highest",
            Aggregates.selectTop(
                1, Comparator.comparingLong(WinningBid::price).reversed(), WinningBid.class),
            (_, bids) -> bids.getFirst())
        .discardLateRecords()
        .writeUpserts("results", WinningBid.class, "id", "expires");
  }

  /** Returns one sale for each auction that had a bid, within a second of its expiry. */
  private static DataStream<Sale> selectSales(
      DataStream<Event> events, Duration maxAuctionDuration) {
    KeyedStream<Long, Offer> offers =
        events
            .selectRecords(Bid.class)
            .mapRecords(bid -> new Offer(bid.auction(), bid.price(), bid.time()))
            .partitionByKey(Offer::auction, Long.class, Offer.class);
    return events
        .selectRecords(Auction.class)
        .mapRecords(
            auction ->
                new Terms(
                    auction.id(),
                    auction.seller(),
                    auction.category(),
                    auction.time(),
                    auction.expires()))
        .partitionByKey(Terms::id, Long.class, Terms.class)
        .matchInterval(offers, Terms::time, Offer::time, Duration.ZERO, maxAuctionDuration)
        .joinInner("join", Match::new)
        .discardLateRecords()
        .filterRecords(match -> match.offer().time() <= match.terms().expires())
        .windowByKey(
            Match::terms,
            Terms.class,
            match -> match.terms().expires(),
            Windows.ofTumbling(Duration.ofSeconds(1)))
        .aggregateRecords(
            "highest",
            Aggregates.reduceRecords(Long.class, 0L, match -> match.offer().price(), Math::max),
            (terms, _, price) -> new Sale(terms, price))
        .discardLateRecords();
  }
}
