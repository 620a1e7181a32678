package dev.weir.examples.nexmark;

import dev.weir.api.DataStream;
import dev.weir.examples.nexmark.Event.Bid;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The queries without state. Each filters bids and computes columns. */
public final class BidProjections {
  private static final int SIDE_INPUT_SIZE = 10_000;

  /** The side input of query 13. A table that changes would be a reference table. */
  public static final Map<Long, String> SIDE_INPUT =
      LongStream.range(0, SIDE_INPUT_SIZE)
          .boxed()
          .collect(Collectors.toUnmodifiableMap(key -> key, String::valueOf));

  private static final BigDecimal EUROS_PER_DOLLAR = new BigDecimal("0.908");
  private static final BigDecimal MIN_EUROS = BigDecimal.valueOf(1_000_000);
  private static final BigDecimal MAX_EUROS = BigDecimal.valueOf(50_000_000);
  private static final Pattern CHANNEL_ID_PATTERN = Pattern.compile("(&|^)channel_id=([^&]*)");
  private static final Map<String, String> IDS_BY_CHANNEL =
      Map.of("apple", "0", "google", "1", "facebook", "2", "baidu", "3");

  record PlainBid(long auction, long bidder, long price, long time, String extra) {}

  record EuroBid(long auction, long bidder, BigDecimal price, long time, String extra) {}

  record AuctionPrice(long auction, long price) {}

  record DatedBid(
      long auction,
      long bidder,
      long price,
      long time,
      String extra,
      LocalDate day,
      String minute) {}

  record EnrichedBid(long auction, long bidder, long price, long time, String value) {}

  record ClassifiedBid(
      long auction,
      long bidder,
      BigDecimal price,
      String timeOfDay,
      long time,
      String extra,
      long letterCount) {}

  record ChannelBid(long auction, long bidder, long price, String channel, String channelId) {}

  record UrlBid(
      long auction,
      long bidder,
      long price,
      String channel,
      String dir1,
      String dir2,
      String dir3) {}

  private BidProjections() {}

  /** Pass-through. */
  static void addQuery0(DataStream<Bid> bids) {
    bids.mapRecords(
            bid -> new PlainBid(bid.auction(), bid.bidder(), bid.price(), bid.time(), bid.extra()))
        .writeAppends("results", PlainBid.class);
  }

  /** Currency conversion. */
  static void addQuery1(DataStream<Bid> bids) {
    bids.mapRecords(
            bid ->
                new EuroBid(
                    bid.auction(), bid.bidder(), convertToEuros(bid), bid.time(), bid.extra()))
        .writeAppends("results", EuroBid.class);
  }

  /** Selection of some auctions. */
  static void addQuery2(DataStream<Bid> bids) {
    bids.filterRecords(bid -> bid.auction() % 123 == 0)
        .mapRecords(bid -> new AuctionPrice(bid.auction(), bid.price()))
        .writeAppends("results", AuctionPrice.class);
  }

  /** A log with the day and the minute. They are columns, because no sink partitions by them. */
  static void addQuery10(DataStream<Bid> bids) {
    bids.mapRecords(
            bid ->
                new DatedBid(
                    bid.auction(),
                    bid.bidder(),
                    bid.price(),
                    bid.time(),
                    bid.extra(),
                    LocalDate.ofEpochDay(Days.computeDay(bid.time())),
                    Days.formatMinute(bid.time())))
        .writeAppends("results", DatedBid.class);
  }

  /** A join with a bounded side input. */
  static void addQuery13(DataStream<Bid> bids) {
    bids.<EnrichedBid>applyFunction(
            "look-up",
            (bid, context) -> {
              String value = SIDE_INPUT.get(bid.auction() % SIDE_INPUT_SIZE);
              if (value == null) return;
              context.emitRecord(
                  new EnrichedBid(bid.auction(), bid.bidder(), bid.price(), bid.time(), value));
            })
        .writeAppends("results", EnrichedBid.class);
  }

  /** Calculations on the bids of one price range. */
  static void addQuery14(DataStream<Bid> bids) {
    bids.<ClassifiedBid>applyFunction(
            "classify",
            (bid, context) -> {
              BigDecimal price = convertToEuros(bid);
              if (price.compareTo(MIN_EUROS) <= 0 || price.compareTo(MAX_EUROS) >= 0) return;
              context.emitRecord(
                  new ClassifiedBid(
                      bid.auction(),
                      bid.bidder(),
                      price,
                      classifyTime(bid.time()),
                      bid.time(),
                      bid.extra(),
                      countLetter(bid.extra(), 'c')));
            })
        .writeAppends("results", ClassifiedBid.class);
  }

  /** The channel's id, from its name or from the URL. */
  static void addQuery21(DataStream<Bid> bids) {
    bids.<ChannelBid>applyFunction(
            "identify",
            (bid, context) -> {
              String id = IDS_BY_CHANNEL.get(bid.channel().toLowerCase(Locale.ROOT));
              if (id == null) {
                Matcher matcher = CHANNEL_ID_PATTERN.matcher(bid.url());
                if (!matcher.find()) return;
                id = matcher.group(2);
              }
              context.emitRecord(
                  new ChannelBid(bid.auction(), bid.bidder(), bid.price(), bid.channel(), id));
            })
        .writeAppends("results", ChannelBid.class);
  }

  /** The URL's first three directories. */
  static void addQuery22(DataStream<Bid> bids) {
    bids.mapRecords(
            bid -> {
              String[] parts = bid.url().split("/", 7);
              return new UrlBid(
                  bid.auction(),
                  bid.bidder(),
                  bid.price(),
                  bid.channel(),
                  parts[3],
                  parts[4],
                  parts[5]);
            })
        .writeAppends("results", UrlBid.class);
  }

  /** Returns how often {@code letter} occurs in {@code text}. */
  public static long countLetter(String text, char letter) {
    long count = 0;
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) == letter) count++;
    }
    return count;
  }

  private static BigDecimal convertToEuros(Bid bid) {
    return EUROS_PER_DOLLAR.multiply(BigDecimal.valueOf(bid.price()));
  }

  private static String classifyTime(long time) {
    int hour = Days.computeTimeOfDay(time).getHour();
    if (hour >= 8 && hour <= 18) return "dayTime";
    return hour <= 6 || hour >= 20 ? "nightTime" : "otherTime";
  }
}
