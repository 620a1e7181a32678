package dev.weir.examples.nexmark;

/** An event of the auction site. Times are epoch milliseconds. */
public sealed interface Event {
  long time();

  /** A person registers. */
  record Person(long id, String name, String city, String state, long time) implements Event {}

  /** The person {@code seller} opens an auction. */
  record Auction(long id, long seller, int category, long reserve, long time) implements Event {}

  /** The person {@code bidder} bids. */
  record Bid(long auction, long bidder, long price, long time) implements Event {}
}
