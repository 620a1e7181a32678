package dev.weir.examples.nexmark;

import dev.weir.api.Aggregates;
import dev.weir.api.DataStream;
import dev.weir.api.window.Windows;
import dev.weir.examples.nexmark.Event.Bid;
import java.time.Duration;

/** User sessions: how many bids did a person make in each session, with a gap of 10 seconds? */
final class Query11 {
  private static final Duration GAP = Duration.ofSeconds(10);

  record BidderSession(long bidder, long bidCount, long sessionStart, long sessionEnd) {}

  private Query11() {}

  static void addQuery(DataStream<Event> events) {
    events
        .selectRecords(Bid.class)
        .windowByKey(Bid::bidder, Long.class, Bid::time, Windows.ofSessions(GAP))
        .aggregateRecords(
            "sessions",
            Aggregates.countRecords(),
            (bidder, window, bidCount) ->
                new BidderSession(bidder, bidCount, window.start(), window.end()))
        .discardLateRecords()
        .writeAppends("results", BidderSession.class);
  }
}
