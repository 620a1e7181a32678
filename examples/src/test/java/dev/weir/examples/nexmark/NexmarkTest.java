package dev.weir.examples.nexmark;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.Pipeline;
import dev.weir.api.source.EventTime;
import dev.weir.examples.nexmark.Event.Auction;
import dev.weir.examples.nexmark.Event.Bid;
import dev.weir.examples.nexmark.Event.Person;
import dev.weir.testkit.JobHarness;
import dev.weir.testkit.JobResult;
import dev.weir.testkit.TestInput;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each query with a reference that evaluates its definition over a list of all events. */
class NexmarkTest {
  private static final int PARTITION_COUNT = 3;
  private static final int EVENTS_PER_PARTITION = 20_000;
  private static final EventGenerator GENERATOR = new EventGenerator(PARTITION_COUNT, 500);

  @ParameterizedTest(name = "query={0}")
  @ValueSource(ints = {3, 5, 8, 11})
  void matchesTheReferenceOverGeneratedInput(int query) {
    JobResult result =
        JobHarness.forJob(new NexmarkJob())
            .withFlag("query", String.valueOf(query))
            .withFlag("partitions", String.valueOf(PARTITION_COUNT))
            .withFlag("events", String.valueOf(PARTITION_COUNT * EVENTS_PER_PARTITION))
            .withFlag("events-per-second", String.valueOf(GENERATOR.eventsPerSecond()))
            .withParallelism(2)
            .runJob();
    assertMatchesReference(query, result);
  }

  /** The harness spreads its own input over many checkpoints, so that failures interrupt it. */
  @ParameterizedTest(name = "query={0}")
  @ValueSource(ints = {3, 5, 8, 11})
  void matchesTheReferenceThroughFailures(int query) {
    TestInput<Event> input = new TestInput<>(PARTITION_COUNT);
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      input.addRecords(partition, listEvents(partition));
    }
    JobResult result =
        JobHarness.forPipeline(
                connectors -> {
                  Pipeline pipeline = new Pipeline(connectors.getSink());
                  NexmarkJob.addQuery(
                      String.valueOf(query),
                      pipeline.readSource(
                          "events",
                          connectors.getSource(input),
                          EventTime.fromClock(Event::time, NexmarkJob.ALLOWED_DELAY)));
                  return pipeline;
                })
            .withFailures(query)
            .runJob();
    assertThat(result.getRecoveryCount()).isPositive();
    assertMatchesReference(query, result);
  }

  private static void assertMatchesReference(int query, JobResult result) {
    List<List<Object>> expectedRows =
        switch (query) {
          case 3 -> computeQuery3();
          case 5 -> computeQuery5();
          case 8 -> computeQuery8();
          default -> computeQuery11();
        };
    assertThat(expectedRows).hasSizeGreaterThan(20);
    assertThat(result.getRows("results").stream().map(row -> row.values().toString()).sorted())
        .isEqualTo(expectedRows.stream().map(List::toString).sorted().toList());
  }

  private static List<List<Object>> computeQuery3() {
    List<List<Object>> rows = new ArrayList<>();
    List<Auction> auctions = listEvents(Auction.class);
    for (Person person : listEvents(Person.class)) {
      for (Auction auction : auctions) {
        if (auction.seller() == person.id()
            && auction.category() == 10
            && person.state().matches("OR|ID|CA")) {
          rows.add(List.of(person.name(), person.city(), person.state(), auction.id()));
        }
      }
    }
    return rows;
  }

  private static List<List<Object>> computeQuery5() {
    List<List<Object>> rows = new ArrayList<>();
    List<Bid> bids = listEvents(Bid.class);
    long firstEnd = bids.getFirst().time() / 2000 * 2000 + 2000;
    for (long end = firstEnd; end - 10_000 <= bids.getLast().time(); end += 2000) {
      long windowEnd = end;
      Map<Long, Long> counts =
          bids.stream()
              .filter(bid -> bid.time() >= windowEnd - 10_000 && bid.time() < windowEnd)
              .collect(groupingBy(Bid::auction, counting()));
      long maxCount = Collections.max(counts.values());
      counts.forEach(
          (auction, count) -> {
            if (count == maxCount) rows.add(List.of(windowEnd, auction, count));
          });
    }
    return rows;
  }

  private static List<List<Object>> computeQuery8() {
    List<List<Object>> rows = new ArrayList<>();
    List<Auction> auctions = listEvents(Auction.class);
    for (Person person : listEvents(Person.class)) {
      long windowIndex = person.time() / 10_000;
      if (auctions.stream()
          .anyMatch(
              auction ->
                  auction.seller() == person.id() && auction.time() / 10_000 == windowIndex)) {
        rows.add(List.of(person.id(), person.name(), windowIndex * 10_000));
      }
    }
    return rows;
  }

  private static List<List<Object>> computeQuery11() {
    List<List<Object>> rows = new ArrayList<>();
    for (List<Bid> bids :
        listEvents(Bid.class).stream().collect(groupingBy(Bid::bidder)).values()) {
      int startIndex = 0;
      for (int index = 0; index < bids.size(); index++) {
        Bid bid = bids.get(index);
        if (index + 1 < bids.size() && bids.get(index + 1).time() - bid.time() < 10_000) continue;
        rows.add(
            List.of(
                bid.bidder(),
                index + 1 - startIndex,
                bids.get(startIndex).time(),
                bid.time() + 10_000));
        startIndex = index + 1;
      }
    }
    return rows;
  }

  private static <T extends Event> List<T> listEvents(Class<T> type) {
    return IntStream.range(0, PARTITION_COUNT)
        .boxed()
        .flatMap(partition -> listEvents(partition).stream())
        .filter(type::isInstance)
        .map(type::cast)
        .sorted(Comparator.comparingLong(Event::time))
        .toList();
  }

  private static List<Event> listEvents(int partition) {
    return IntStream.range(0, EVENTS_PER_PARTITION)
        .mapToObj(offset -> GENERATOR.createEvent(partition, offset))
        .toList();
  }
}
