package dev.weir.examples.nexmark;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import dev.weir.examples.nexmark.Event.Auction;
import dev.weir.examples.nexmark.Event.Bid;
import dev.weir.examples.nexmark.Event.Person;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Evaluates each query's definition over a list of all events. It shares only the generator with
 * the job. A row is its values, separated by spaces; for upserts, it is a key's last row.
 */
final class NexmarkModel {
  private static final long WINDOW_MILLIS = 10_000;
  private static final long SLIDE_MILLIS = 2000;

  private final List<Person> persons = new ArrayList<>();
  private final List<Auction> auctions = new ArrayList<>();
  private final List<Bid> bids = new ArrayList<>();

  NexmarkModel(EventGenerator generator, long eventsPerPartition) {
    for (int partition = 0; partition < generator.partitionCount(); partition++) {
      for (long offset = 0; offset < eventsPerPartition; offset++) {
        switch (generator.createEvent(partition, offset)) {
          case Person person -> persons.add(person);
          case Auction auction -> auctions.add(auction);
          case Bid bid -> bids.add(bid);
        }
      }
    }
    bids.sort(comparingLong(Bid::time));
  }

  /** Prints the rows. The arguments are {@code QUERY EVENTS EVENTS_PER_SECOND PARTITIONS}. */
  public static void main(String[] arguments) throws IOException {
    int partitionCount = Integer.parseInt(arguments[3]);
    NexmarkModel model =
        new NexmarkModel(
            new EventGenerator(partitionCount, Long.parseLong(arguments[2])),
            Long.parseLong(arguments[1]) / partitionCount);
    Writer output = new BufferedWriter(new OutputStreamWriter(System.out, StandardCharsets.UTF_8));
    for (String row : model.computeRows(Integer.parseInt(arguments[0])).toList())
      output.write(row + "\n");
    output.flush();
  }

  Stream<String> computeRows(int query) {
    return switch (query) {
      case 0 -> bids.stream().map(bid -> formatRow(formatBid(bid), bid.time(), bid.extra()));
      case 1 ->
          bids.stream()
              .map(
                  bid ->
                      formatRow(
                          bid.auction(), bid.bidder(), formatEuros(bid), bid.time(), bid.extra()));
      case 2 ->
          bids.stream()
              .filter(bid -> bid.auction() % 123 == 0)
              .map(bid -> formatRow(bid.auction(), bid.price()));
      case 3 -> computeQuery3();
      case 4 -> computeAverages(Auction::category, Integer.MAX_VALUE);
      case 5 -> computeQuery5();
      case 6 -> computeAverages(Auction::seller, 10);
      case 7 ->
          groupBids(bid -> bid.time() / WINDOW_MILLIS)
              .flatMap(
                  group -> {
                    long maxPrice = Collections.max(group, comparingLong(Bid::price)).price();
                    return group.stream().filter(bid -> bid.price() == maxPrice);
                  })
              .map(bid -> formatRow(formatBid(bid), bid.time(), bid.extra()));
      case 8 -> computeQuery8();
      case 9 ->
          findWinningBids().entrySet().stream()
              .map(
                  entry -> {
                    Bid bid = entry.getValue();
                    return formatRow(
                        bid.auction(),
                        formatAuction(entry.getKey()),
                        bid.bidder(),
                        bid.price(),
                        bid.time(),
                        bid.extra());
                  });
      case 10 ->
          bids.stream()
              .map(
                  bid ->
                      formatRow(
                          formatBid(bid),
                          bid.time(),
                          bid.extra(),
                          formatDay(bid),
                          formatMinute(bid)));
      case 11 -> groupBids(Bid::bidder).flatMap(NexmarkModel::listSessions);
      case 13 ->
          bids.stream().map(bid -> formatRow(formatBid(bid), bid.time(), bid.auction() % 10_000));
      case 14 ->
          bids.stream()
              .filter(
                  bid -> bid.price() * 908 > 1_000_000_000L && bid.price() * 908 < 50_000_000_000L)
              .map(NexmarkModel::formatClassifiedBid);
      case 15 ->
          groupBids(NexmarkModel::formatDay)
              .map(group -> formatRow(formatDay(group.getFirst()), formatAllCounts(group)));
      case 16 ->
          groupBids(bid -> List.of(bid.channel(), formatDay(bid)))
              .map(
                  group -> {
                    Bid last = group.getLast();
                    return formatRow(
                        last.channel(),
                        formatDay(last),
                        formatMinute(last),
                        formatAllCounts(group));
                  });
      case 17 ->
          groupBids(bid -> List.of(bid.auction(), formatDay(bid)))
              .map(NexmarkModel::formatAuctionStatistics);
      case 18 ->
          groupBids(bid -> List.of(bid.auction(), bid.bidder()))
              .map(
                  group ->
                      formatWholeBid(
                          Collections.max(
                              group, comparingLong(Bid::time).thenComparingLong(Bid::price))));
      case 19 -> groupBids(Bid::auction).flatMap(NexmarkModel::listTopBids);
      case 20 -> computeQuery20();
      case 21 -> bids.stream().flatMap(NexmarkModel::identifyChannel);
      case 22 ->
          bids.stream()
              .map(
                  bid ->
                      formatRow(
                          formatBid(bid),
                          bid.channel(),
                          bid.url()
                              .replaceAll("https://[^/]*/(\\w*)/(\\w*)/(\\w*)/.*", "$1 $2 $3")));
      default -> throw new IllegalArgumentException("query=" + query);
    };
  }

  private Stream<String> computeQuery3() {
    Map<Long, Person> personsById = persons.stream().collect(toMap(Person::id, person -> person));
    return auctions.stream()
        .filter(auction -> auction.category() == 10)
        .flatMap(
            auction ->
                Stream.ofNullable(personsById.get(auction.seller()))
                    .filter(person -> person.state().matches("OR|ID|CA"))
                    .map(
                        person ->
                            formatRow(person.name(), person.city(), person.state(), auction.id())));
  }

  private Stream<String> computeQuery5() {
    Map<Long, Map<Long, Long>> countsByEnd = new HashMap<>();
    for (Bid bid : bids) {
      long firstEnd = (bid.time() / SLIDE_MILLIS + 1) * SLIDE_MILLIS;
      for (long end = firstEnd; end - WINDOW_MILLIS <= bid.time(); end += SLIDE_MILLIS)
        countsByEnd.computeIfAbsent(end, _ -> new HashMap<>()).merge(bid.auction(), 1L, Long::sum);
    }
    List<String> rows = new ArrayList<>();
    countsByEnd.forEach(
        (end, counts) -> {
          long maxCount = Collections.max(counts.values());
          counts.forEach(
              (auction, count) -> {
                if (count == maxCount) rows.add(formatRow(end, auction, count));
              });
        });
    return rows.stream();
  }

  private Stream<String> computeQuery8() {
    Set<List<Long>> sellersAndWindows =
        auctions.stream()
            .map(auction -> List.of(auction.seller(), auction.time() / WINDOW_MILLIS))
            .collect(Collectors.toSet());
    return persons.stream()
        .filter(
            person ->
                sellersAndWindows.contains(List.of(person.id(), person.time() / WINDOW_MILLIS)))
        .map(
            person ->
                formatRow(
                    person.id(), person.name(), person.time() / WINDOW_MILLIS * WINDOW_MILLIS));
  }

  private Stream<String> computeQuery20() {
    Map<Long, List<Bid>> bidsByAuction = bids.stream().collect(groupingBy(Bid::auction));
    return auctions.stream()
        .filter(auction -> auction.category() == 10)
        .flatMap(
            auction ->
                bidsByAuction.getOrDefault(auction.id(), List.of()).stream()
                    .map(bid -> formatRow(formatWholeBid(bid), formatAuction(auction))));
  }

  private Map<Auction, Bid> findWinningBids() {
    Map<Long, List<Bid>> bidsByAuction = bids.stream().collect(groupingBy(Bid::auction));
    Map<Auction, Bid> winners = new HashMap<>();
    for (Auction auction : auctions) {
      bidsByAuction.getOrDefault(auction.id(), List.of()).stream()
          .filter(bid -> bid.time() >= auction.time() && bid.time() <= auction.expires())
          .max(comparingLong(Bid::price))
          .ifPresent(bid -> winners.put(auction, bid));
    }
    return winners;
  }

  /** Returns the average winning price of the last {@code count} auctions of each group. */
  private Stream<String> computeAverages(Function<Auction, Long> group, int count) {
    Map<Auction, Bid> winners = findWinningBids();
    return winners.keySet().stream().collect(groupingBy(group)).entrySet().stream()
        .map(
            entry -> {
              LongSummaryStatistics prices =
                  entry.getValue().stream()
                      .sorted(
                          comparingLong(Auction::expires).thenComparingLong(Auction::id).reversed())
                      .limit(count)
                      .map(winners::get)
                      .collect(Collectors.summarizingLong(Bid::price));
              return formatRow(entry.getKey(), prices.getSum() / prices.getCount());
            });
  }

  /** Returns the bids of each key, in time order. */
  private Stream<List<Bid>> groupBids(Function<Bid, ?> key) {
    return bids.stream().collect(groupingBy(key)).values().stream();
  }

  private static Stream<String> listSessions(List<Bid> group) {
    List<String> rows = new ArrayList<>();
    int startIndex = 0;
    for (int index = 0; index < group.size(); index++) {
      Bid bid = group.get(index);
      if (index + 1 < group.size() && group.get(index + 1).time() - bid.time() < WINDOW_MILLIS)
        continue;
      rows.add(
          formatRow(
              bid.bidder(),
              index + 1 - startIndex,
              group.get(startIndex).time(),
              bid.time() + WINDOW_MILLIS));
      startIndex = index + 1;
    }
    return rows.stream();
  }

  private static Stream<String> listTopBids(List<Bid> group) {
    List<Bid> top = group.stream().sorted(comparingLong(Bid::price).reversed()).limit(10).toList();
    return IntStream.range(0, top.size())
        .mapToObj(index -> formatRow(formatWholeBid(top.get(index)), index + 1));
  }

  private static Stream<String> identifyChannel(Bid bid) {
    int hotIndex = List.of("Apple", "Google", "Facebook", "Baidu").indexOf(bid.channel());
    if (hotIndex >= 0) return Stream.of(formatRow(formatBid(bid), bid.channel(), hotIndex));
    return Stream.of(bid.url().split("&"))
        .filter(part -> part.startsWith("channel_id="))
        .map(
            part ->
                formatRow(formatBid(bid), bid.channel(), part.substring(part.indexOf('=') + 1)));
  }

  private static String formatClassifiedBid(Bid bid) {
    String timeOfDay =
        switch (convertTime(bid).getHour()) {
          case 7, 19 -> "otherTime";
          case 20, 21, 22, 23, 0, 1, 2, 3, 4, 5, 6 -> "nightTime";
          default -> "dayTime";
        };
    long letterCount = bid.extra().chars().filter(letter -> letter == 'c').count();
    return formatRow(
        bid.auction(),
        bid.bidder(),
        formatEuros(bid),
        timeOfDay,
        bid.time(),
        bid.extra(),
        letterCount);
  }

  private static String formatAuctionStatistics(List<Bid> group) {
    LongSummaryStatistics prices = group.stream().mapToLong(Bid::price).summaryStatistics();
    return formatRow(
        group.getFirst().auction(),
        formatDay(group.getFirst()),
        formatCounts(group, Stream::count),
        prices.getMin(),
        prices.getMax(),
        prices.getSum() / prices.getCount(),
        prices.getSum());
  }

  private static String formatAllCounts(List<Bid> group) {
    return formatRow(
        formatCounts(group, Stream::count),
        formatCounts(group, selected -> selected.map(Bid::bidder).distinct().count()),
        formatCounts(group, selected -> selected.map(Bid::auction).distinct().count()));
  }

  /** Applies {@code counter} to all bids, and then to those of each price rank. */
  private static String formatCounts(List<Bid> group, Function<Stream<Bid>, Long> counter) {
    return formatRow(
        counter.apply(group.stream()),
        counter.apply(group.stream().filter(bid -> bid.price() < 10_000)),
        counter.apply(
            group.stream().filter(bid -> bid.price() >= 10_000 && bid.price() < 1_000_000)),
        counter.apply(group.stream().filter(bid -> bid.price() >= 1_000_000)));
  }

  private static String formatBid(Bid bid) {
    return formatRow(bid.auction(), bid.bidder(), bid.price());
  }

  private static String formatWholeBid(Bid bid) {
    return formatRow(formatBid(bid), bid.channel(), bid.url(), bid.time(), bid.extra());
  }

  private static String formatAuction(Auction auction) {
    return formatRow(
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

  private static String formatEuros(Bid bid) {
    return BigDecimal.valueOf(bid.price() * 908, 3).toPlainString();
  }

  private static String formatDay(Bid bid) {
    return convertTime(bid).toLocalDate().toString();
  }

  private static String formatMinute(Bid bid) {
    return convertTime(bid).toLocalTime().toString().substring(0, "HH:mm".length());
  }

  private static ZonedDateTime convertTime(Bid bid) {
    return Instant.ofEpochMilli(bid.time()).atZone(ZoneOffset.UTC);
  }

  static String formatRow(Object... values) {
    return Stream.of(values).map(String::valueOf).collect(Collectors.joining(" "));
  }
}
