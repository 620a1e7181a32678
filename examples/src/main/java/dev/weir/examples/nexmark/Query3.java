package dev.weir.examples.nexmark;

import dev.weir.api.DataStream;
import dev.weir.api.FunctionStream;
import dev.weir.api.KeyedContext;
import dev.weir.api.OutputTag;
import dev.weir.api.TwoInputFunction;
import dev.weir.api.state.ListState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import dev.weir.examples.nexmark.Event.Auction;
import dev.weir.examples.nexmark.Event.Person;
import java.util.Set;

/**
 * Local item suggestion: who in Oregon, Idaho or California sells in category 10? An unbounded
 * join, whose rows do not depend on which side arrives first.
 */
final class Query3 implements TwoInputFunction<Long, Auction, Person, Query3.Suggestion> {
  private static final int CATEGORY = 10;
  private static final Set<String> STATES = Set.of("OR", "ID", "CA");
  private static final OutputTag<Person> PERSONS = new OutputTag<>("persons");

  record Suggestion(String name, String city, String state, long auction) {}

  private final ValueState<Person> sellerState;
  private final ListState<Long> pendingAuctionIds;

  private Query3(StateRegistry registry) {
    sellerState = registry.declareValueState("seller", Person.class);
    pendingAuctionIds = registry.declareListState("pending-auctions", Long.class);
  }

  static void addQuery(DataStream<Event> events) {
    FunctionStream<Auction> auctions =
        events.applyFunction(
            "select",
            (event, context) -> {
              if (event instanceof Auction auction && auction.category() == CATEGORY) {
                context.emitRecord(auction);
              } else if (event instanceof Person person && STATES.contains(person.state())) {
                context.emitRecord(PERSONS, person);
              }
            });
    var persons =
        auctions.getSideOutput(PERSONS).partitionByKey(Person::id, Long.class, Person.class);
    auctions
        .partitionByKey(Auction::seller, Long.class, Auction.class)
        .applyTwoInputFunction("join", persons, Query3::new)
        .writeAppends("results", Suggestion.class);
  }

  @Override
  public void processFirst(Auction auction, KeyedContext<Long, Suggestion> context) {
    Person seller = sellerState.getValue();
    if (seller == null) {
      pendingAuctionIds.addValue(auction.id());
    } else {
      context.emitRecord(createSuggestion(seller, auction.id()));
    }
  }

  @Override
  public void processSecond(Person seller, KeyedContext<Long, Suggestion> context) {
    sellerState.setValue(seller);
    pendingAuctionIds.forEachValue(id -> context.emitRecord(createSuggestion(seller, id)));
    pendingAuctionIds.clearValues();
  }

  private static Suggestion createSuggestion(Person seller, long auctionId) {
    return new Suggestion(seller.name(), seller.city(), seller.state(), auctionId);
  }
}
