package dev.weir.examples.nexmark;

/** An event of the auction site. Times are epoch milliseconds. */
public sealed interface Event {
  long time();

  /** A person registers. */
  record Person(long id, String name, String city, String state, long time) implements Event {}

  /**
   * The person {@code seller} opens an auction, which takes bids until {@code expires}, inclusive.
   */
  record Auction(
      long id,
      String itemName,
      String description,
      long initialBid,
      long reserve,
      long time,
      long expires,
      long seller,
      long category,
      String extra)
      implements Event {}

  /** The person {@code bidder} bids. */
  record Bid(
      long auction, long bidder, long price, String channel, String url, long time, String extra)
      implements Event {}
}
