package dev.weir.examples.nexmark;

import dev.weir.api.Aggregates;
import dev.weir.api.DataStream;
import dev.weir.api.window.Windows;
import dev.weir.examples.nexmark.Event.Auction;
import dev.weir.examples.nexmark.Event.Bid;
import dev.weir.examples.nexmark.Event.Person;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Monitor new users: who registered and opened an auction in the same 10 seconds? A window join.
 */
final class Query8 {
  private static final Duration SIZE = Duration.ofSeconds(10);

  record NewSeller(long person, String name, long windowStart) {}

  /** What one person did in one window; {@code name} is null without a registration. */
  record Activity(@Nullable String name, boolean hasAuction) {
    static Activity fromEvent(Event event) {
      return event instanceof Person person
          ? new Activity(person.name(), false)
          : new Activity(null, true);
    }

    static Activity mergeActivities(Activity first, Activity second) {
      return new Activity(
          first.name == null ? second.name : first.name, first.hasAuction || second.hasAuction);
    }

    List<NewSeller> listNewSellers(long person, long windowStart) {
      return name != null && hasAuction
          ? List.of(new NewSeller(person, name, windowStart))
          : List.of();
    }
  }

  private Query8() {}

  static void addQuery(DataStream<Event> events) {
    events
        .filterRecords(event -> !(event instanceof Bid))
        .windowByKey(Query8::getPersonId, Long.class, Event::time, Windows.ofTumbling(SIZE))
        .aggregateRecords(
            "join",
            Aggregates.reduceRecords(
                Activity.class,
                new Activity(null, false),
                Activity::fromEvent,
                Activity::mergeActivities),
            (person, window, activity) -> activity.listNewSellers(person, window.start()))
        .discardLateRecords()
        .flatMapRecords(sellers -> sellers)
        .writeAppends("results", NewSeller.class);
  }

  private static long getPersonId(Event event) {
    return event instanceof Person person ? person.id() : ((Auction) event).seller();
  }
}
