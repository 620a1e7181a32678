package dev.weir.examples.nexmark;

import dev.weir.api.DataStream;
import dev.weir.api.KeyedStream;
import dev.weir.examples.nexmark.Event.Auction;
import dev.weir.examples.nexmark.Event.Bid;

/** Expands each bid for an auction of category 10 with that auction, in an unbounded join. */
final class Query20 {
  private static final int CATEGORY = 10;

  record ExpandedBid(
      long auction,
      long bidder,
      long price,
      String channel,
      String url,
      long bidTime,
      String bidExtra,
      String itemName,
      String description,
      long initialBid,
      long reserve,
      long auctionTime,
      long expires,
      long seller,
      long category,
      String auctionExtra) {
    ExpandedBid(Bid bid, Auction auction) {
      this(
          bid.auction(),
          bid.bidder(),
          bid.price(),
          bid.channel(),
          bid.url(),
          bid.time(),
          bid.extra(),
          auction.itemName(),
          auction.description(),
          auction.initialBid(),
          auction.reserve(),
          auction.time(),
          auction.expires(),
          auction.seller(),
          auction.category(),
          auction.extra());
    }
  }

  private Query20() {}

  static void addQuery(DataStream<Event> events) {
    KeyedStream<Long, Auction> auctions =
        events
            .selectRecords(Auction.class)
            .filterRecords(auction -> auction.category() == CATEGORY)
            .partitionByKey(Auction::id, Long.class, Auction.class);
    events
        .selectRecords(Bid.class)
        .partitionByKey(Bid::auction, Long.class, Bid.class)
        .joinUnbounded("join", auctions, ExpandedBid::new)
        .writeAppends("results", ExpandedBid.class);
  }
}
