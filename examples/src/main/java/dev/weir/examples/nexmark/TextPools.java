package dev.weir.examples.nexmark;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The strings of events, which are built once. Their lengths give Nexmark's usual event sizes. */
final class TextPools {
  static final int TEXT_COUNT = 1024;
  static final int HOT_CHANNEL_COUNT = 4;
  static final int CHANNEL_COUNT = 10_000;

  private static final SplittableRandom RANDOM = new SplittableRandom(1);
  private static final List<String> HOT_CHANNELS = List.of("Google", "Facebook", "Baidu", "Apple");

  static final String[] ITEM_NAMES = createTexts(3, 20);
  static final String[] DESCRIPTIONS = createTexts(3, 100);
  static final String[] AUCTION_EXTRAS = createTexts(310, 470);
  static final String[] BID_EXTRAS = createTexts(54, 82);
  static final String[] CHANNELS =
      IntStream.range(0, CHANNEL_COUNT)
          .mapToObj(
              index -> index < HOT_CHANNEL_COUNT ? HOT_CHANNELS.get(index) : "channel-" + index)
          .toArray(String[]::new);
  static final String[] URLS =
      IntStream.range(0, CHANNEL_COUNT).mapToObj(TextPools::createUrl).toArray(String[]::new);

  private TextPools() {}

  /** The URLs of the hot channels, and a tenth of the others, have no channel id. */
  private static String createUrl(int channel) {
    String url =
        "https://www.example.com/"
            + createText(3, 6)
            + "/"
            + createText(3, 6)
            + "/"
            + createText(3, 6)
            + "/item.htm?query=1";
    return channel < HOT_CHANNEL_COUNT || channel % 10 == 0 ? url : url + "&channel_id=" + channel;
  }

  private static String[] createTexts(int minLength, int endLength) {
    return Stream.generate(() -> createText(minLength, endLength))
        .limit(TEXT_COUNT)
        .toArray(String[]::new);
  }

  private static String createText(int minLength, int endLength) {
    char[] letters = new char[RANDOM.nextInt(minLength, endLength)];
    for (int index = 0; index < letters.length; index++)
      letters[index] = (char) RANDOM.nextInt('a', 'z' + 1);
    return new String(letters);
  }
}
