package dev.weir.examples.nexmark;

import java.util.stream.IntStream;

/**
 * Computes each event from its partition and offset, with Nexmark's default distributions: a block
 * of 50 events has 1 person, 3 auctions and 46 bids; half of the bids go to one hot auction, and
 * three quarters of the bids and auctions come from one hot person. The other events refer to the
 * last 100 auctions and 1,000 persons, or to one of the next 10. Half of the bids use one of 4
 * channels, and the others one of 10,000. Prices are about uniform in their logarithm, and no two
 * bids of an auction have one price, so that a ranking has one right result. The first midnight
 * comes after 30 s.
 *
 * @param eventsPerSecond the rate in event time, over all partitions
 */
public record EventGenerator(int partitionCount, long eventsPerSecond) {
  public static final int BLOCK_SIZE = 50;
  private static final int AUCTIONS_PER_BLOCK = 3;
  private static final int ACTIVE_AUCTION_COUNT = 100;
  private static final int ACTIVE_PERSON_COUNT = 1000;
  private static final int FUTURE_ID_COUNT = 10;
  private static final int IDS_PER_HOT_ID = 100;
  private static final int FIRST_CATEGORY = 10;
  private static final int CATEGORY_COUNT = 5;
  private static final long START_TIME = 1_800_057_570_000L;
  private static final int MAX_AUCTION_EVENT_COUNT =
      2 * ACTIVE_AUCTION_COUNT * BLOCK_SIZE / AUCTIONS_PER_BLOCK;

  /** An auction gets all its bids within fewer consecutive events than this power of two. */
  private static final int PRICE_STEP = 2048;

  private static final String[] STATES = {"AZ", "CA", "ID", "OR", "WA", "WY"};
  private static final String[] CITIES = {
    "Phoenix", "Los Angeles", "Boise", "Portland", "Seattle", "Cheyenne"
  };
  private static final String[] NAMES =
      IntStream.range(0, 1000).mapToObj(index -> "Person " + index).toArray(String[]::new);

  /** Returns an event. Blocks go to the partitions in turn, and times ascend with the offset. */
  public Event createEvent(int partition, long offset) {
    long block = offset / BLOCK_SIZE * partitionCount + partition;
    int index = (int) (offset % BLOCK_SIZE);
    long number = block * BLOCK_SIZE + index;
    long time = START_TIME + number * 1000 / eventsPerSecond;
    long bits = mixBits(number);
    int firstDraw = (int) (bits >>> 4) & 0xFFFFF;
    int secondDraw = (int) (bits >>> 24) & 0xFFFFF;
    long moreBits = mixBits(~number);
    int textIndex = (int) (moreBits >>> 32) & (TextPools.TEXT_COUNT - 1);
    long amount =
        (((moreBits & 0x7FFF) | 0x8000) >>> (bits >>> 60)) * PRICE_STEP + number % PRICE_STEP;
    if (index == 0) {
      int region = firstDraw % STATES.length;
      return new Event.Person(
          block, NAMES[secondDraw % NAMES.length], CITIES[region], STATES[region], time);
    }
    long hotPersonBit = (bits | (bits >>> 1)) & 1;
    long person = selectId(block, ACTIVE_PERSON_COUNT, firstDraw, hotPersonBit);
    if (index <= AUCTIONS_PER_BLOCK) {
      long id = block * AUCTIONS_PER_BLOCK + index - 1;
      long expires = time + 1 + (moreBits >>> 44) % computeMaxAuctionMillis();
      return new Event.Auction(
          id,
          TextPools.ITEM_NAMES[textIndex],
          TextPools.DESCRIPTIONS[textIndex],
          amount,
          2 * amount,
          time,
          expires,
          person,
          FIRST_CATEGORY + secondDraw % CATEGORY_COUNT,
          TextPools.AUCTION_EXTRAS[textIndex]);
    }
    long lastAuction = (block + 1) * AUCTIONS_PER_BLOCK - 1;
    long auction = selectId(lastAuction, ACTIVE_AUCTION_COUNT, secondDraw, (bits >>> 2) & 1);
    int channel =
        (int) (moreBits >>> 44)
            % ((bits & 8) == 0 ? TextPools.HOT_CHANNEL_COUNT : TextPools.CHANNEL_COUNT);
    // The hot bidder is not the hot seller.
    return new Event.Bid(
        auction,
        person + hotPersonBit,
        amount,
        TextPools.CHANNELS[channel],
        TextPools.URLS[channel],
        time,
        TextPools.BID_EXTRAS[textIndex]);
  }

  /** Returns the longest time from an auction's start to its expiry. */
  public long computeMaxAuctionMillis() {
    return Math.ceilDiv(MAX_AUCTION_EVENT_COUNT * 1000L, eventsPerSecond);
  }

  /** Selects the hot id if {@code hotBit} is 1. A branch would be mispredicted too often. */
  private static long selectId(long lastId, int activeCount, int draw, long hotBit) {
    long hotId = lastId / IDS_PER_HOT_ID * IDS_PER_HOT_ID;
    long otherId = Math.max(0, lastId + FUTURE_ID_COUNT - draw % (activeCount + FUTURE_ID_COUNT));
    return otherId + hotBit * (hotId - otherId);
  }

  /** The SplitMix64 output for the state {@code number + 1}. */
  private static long mixBits(long number) {
    long bits = (number + 1) * 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }
}
