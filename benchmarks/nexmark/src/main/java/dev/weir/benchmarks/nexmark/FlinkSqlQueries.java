package dev.weir.benchmarks.nexmark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.flink.table.data.StringData.fromString;
import static org.apache.flink.table.data.TimestampData.fromEpochMillis;

import dev.weir.examples.nexmark.BidProjections;
import dev.weir.examples.nexmark.Event;
import dev.weir.examples.nexmark.Event.Auction;
import dev.weir.examples.nexmark.Event.Bid;
import dev.weir.examples.nexmark.Event.Person;
import dev.weir.examples.nexmark.NexmarkJob;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.Table;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.functions.ScalarFunction;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.table.types.logical.utils.LogicalTypeParser;
import org.jspecify.annotations.Nullable;

/** The queries of {@code queries.sql}, over events in Flink's internal row format. */
public final class FlinkSqlQueries {
  /** The settings of Nexmark's Flink suite, except for its slower RocksDB backend. */
  static final Map<String, String> OPTIONS =
      Map.of(
          "execution.checkpointing.interval", "3min",
          "table.exec.mini-batch.enabled", "true",
          "table.exec.mini-batch.allow-latency", "2s",
          "table.exec.mini-batch.size", "50000",
          "table.optimizer.distinct-agg.split.enabled", "true",
          "taskmanager.memory.managed.size", "512m");

  private static final String EVENT_TYPE =
      """
      ROW<kind INT, event_time TIMESTAMP(3),
        p ROW<id BIGINT, name STRING, city STRING, state STRING>,
        a ROW<id BIGINT, item_name STRING, description STRING, initial_bid BIGINT, reserve BIGINT,
          expires TIMESTAMP(3), seller BIGINT, category BIGINT, extra STRING>,
        b ROW<auction BIGINT, bidder BIGINT, price BIGINT, channel STRING, url STRING, extra STRING>>
      """;

  private static final String VIEWS =
      """
      CREATE VIEW person AS SELECT p.id, p.name, p.city, p.state, event_time AS ts FROM events WHERE kind = 0;
      CREATE VIEW auction AS SELECT a.id, a.item_name, a.description, a.initial_bid, a.reserve, event_time AS ts,
        a.expires, a.seller, a.category, a.extra FROM events WHERE kind = 1;
      CREATE VIEW bid AS SELECT b.auction, b.bidder, b.price, b.channel, b.url, event_time AS ts, b.extra
        FROM events WHERE kind = 2;
      CREATE VIEW valid_bid AS SELECT id, item_name, description, initial_bid, reserve,
        CAST(a.ts AS TIMESTAMP(3)) AS auction_time, expires, seller, category, a.extra AS auction_extra,
        bidder, price, CAST(bid.ts AS TIMESTAMP(3)) AS bid_time, bid.extra AS bid_extra
        FROM auction AS a JOIN bid ON bid.auction = a.id AND bid.ts >= a.ts AND bid.ts <= expires;
      CREATE VIEW ranked_bid AS SELECT auction, bidder, price, channel, CAST(ts AS TIMESTAMP(3)) AS bid_time,
        CAST(ts AS DATE) AS bid_day, price < 10000 AS r1, price >= 10000 AND price < 1000000 AS r2,
        price >= 1000000 AS r3 FROM bid""";

  /** Reads the side input of query 13. */
  public static final class LookupFunction extends ScalarFunction {
    private static final long serialVersionUID = 1;

    public @Nullable String eval(Long key) {
      return BidProjections.SIDE_INPUT.get(key);
    }
  }

  /** The function of query 14. */
  public static final class LetterCountFunction extends ScalarFunction {
    private static final long serialVersionUID = 1;

    public long eval(String text) {
      return BidProjections.countLetter(text, 'c');
    }
  }

  private FlinkSqlQueries() {}

  static InternalTypeInfo<RowData> createEventType() {
    return InternalTypeInfo.of(
        (RowType) LogicalTypeParser.parse(EVENT_TYPE, FlinkSqlQueries.class.getClassLoader()));
  }

  static RowData convertEvent(Event event) {
    Object time = fromEpochMillis(event.time());
    return switch (event) {
      case Person person ->
          GenericRowData.of(
              0,
              time,
              GenericRowData.of(
                  person.id(),
                  fromString(person.name()),
                  fromString(person.city()),
                  fromString(person.state())),
              null,
              null);
      case Auction auction ->
          GenericRowData.of(
              1,
              time,
              null,
              GenericRowData.of(
                  auction.id(),
                  fromString(auction.itemName()),
                  fromString(auction.description()),
                  auction.initialBid(),
                  auction.reserve(),
                  fromEpochMillis(auction.expires()),
                  auction.seller(),
                  auction.category(),
                  fromString(auction.extra())),
              null);
      case Bid bid ->
          GenericRowData.of(
              2,
              time,
              null,
              null,
              GenericRowData.of(
                  bid.auction(),
                  bid.bidder(),
                  bid.price(),
                  fromString(bid.channel()),
                  fromString(bid.url()),
                  fromString(bid.extra())));
    };
  }

  static Table addQuery(String query, StreamTableEnvironment tables, DataStream<RowData> events)
      throws IOException {
    String watermark =
        "event_time - INTERVAL '" + NexmarkJob.ALLOWED_DELAY.toSeconds() + "' SECOND";
    tables.createTemporaryView(
        "events", events, Schema.newBuilder().watermark("event_time", watermark).build());
    tables.createTemporarySystemFunction("look_up", LookupFunction.class);
    tables.createTemporarySystemFunction("count_letter", LetterCountFunction.class);
    for (String view : VIEWS.split(";", -1)) tables.executeSql(view);
    return tables.sqlQuery(readQuery(query));
  }

  private static String readQuery(String query) throws IOException {
    try (InputStream input =
        Objects.requireNonNull(FlinkSqlQueries.class.getResourceAsStream("queries.sql"))) {
      Matcher matcher =
          Pattern.compile("^-- query " + Pattern.quote(query) + "\n((.+\n)+)", Pattern.MULTILINE)
              .matcher(new String(input.readAllBytes(), UTF_8));
      if (!matcher.find()) throw new IllegalArgumentException("queries.sql has no query=" + query);
      return matcher.group(1);
    }
  }
}
