package dev.weir.examples.nexmark;

import dev.weir.api.DataStream;
import dev.weir.api.KeyedStream;
import dev.weir.examples.nexmark.Event.Auction;
import dev.weir.examples.nexmark.Event.Bid;
import dev.weir.examples.nexmark.Event.Person;
import java.util.Set;

/** Local item suggestion: who in Oregon, Idaho or California sells in category 10? */
final class Query3 {
  private static final int CATEGORY = 10;
  private static final Set<String> STATES = Set.of("OR", "ID", "CA");

  record Offer(long seller, long auction) {}

  record Suggestion(String name, String city, String state, long auction) {}

  private Query3() {}

  static void addQuery(DataStream<Event> events) {
    DataStream<Event> rareEvents = events.filterRecords(event -> !(event instanceof Bid));
    KeyedStream<Long, Person> persons =
        rareEvents
            .selectRecords(Person.class)
            .filterRecords(person -> STATES.contains(person.state()))
            .partitionByKey(Person::id, Long.class, Person.class);
    rareEvents
        .selectRecords(Auction.class)
        .filterRecords(auction -> auction.category() == CATEGORY)
        .mapRecords(auction -> new Offer(auction.seller(), auction.id()))
        .partitionByKey(Offer::seller, Long.class, Offer.class)
        .joinUnbounded(
            "join",
            persons,
            (offer, seller) ->
                new Suggestion(seller.name(), seller.city(), seller.state(), offer.auction()))
        .writeAppends("results", Suggestion.class);
  }
}
