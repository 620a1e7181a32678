package dev.weir.benchmarks.nexmark;

import static org.apache.flink.api.common.typeinfo.Types.BOOLEAN;
import static org.apache.flink.api.common.typeinfo.Types.LONG;
import static org.apache.flink.api.common.typeinfo.Types.STRING;
import static org.apache.flink.api.common.typeinfo.Types.TUPLE;

import dev.weir.examples.nexmark.Event;
import dev.weir.examples.nexmark.Event.Auction;
import dev.weir.examples.nexmark.Event.Bid;
import dev.weir.examples.nexmark.Event.Person;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.common.functions.FlatMapFunction;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.java.tuple.Tuple;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.api.java.tuple.Tuple4;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.functions.ProcessFunction;
import org.apache.flink.streaming.api.functions.co.KeyedCoProcessFunction;
import org.apache.flink.streaming.api.functions.windowing.WindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.EventTimeSessionWindows;
import org.apache.flink.streaming.api.windowing.assigners.SlidingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;
import org.apache.flink.util.OutputTag;

/**
 * The queries on Flink's DataStream API, with its built-in windows and incremental aggregation.
 * Events are projected to longs and tuples before a shuffle, so Kryo serializes nothing.
 */
@SuppressWarnings("SameNameButDifferent") // Each Flink function has its own Context.
final class FlinkDataStreamQueries {
  private static final Duration SIZE = Duration.ofSeconds(10);
  private static final Duration SLIDE = Duration.ofSeconds(2);
  private static final Set<String> STATES = Set.of("OR", "ID", "CA");
  private static final TypeInformation<long[]> LONG_ARRAY = TypeInformation.of(long[].class);
  private static final TypeInformation<Tuple4<Long, String, String, String>> PERSON_TYPE =
      TUPLE(LONG, STRING, STRING, STRING);
  private static final OutputTag<Tuple4<Long, String, String, String>> PERSONS =
      new OutputTag<>("persons", PERSON_TYPE);

  private FlinkDataStreamQueries() {}

  static DataStream<? extends Tuple> addQuery(String query, DataStream<Event> events) {
    return switch (query) {
      case "3" -> addQuery3(events);
      case "5" -> addQuery5(events);
      case "8" -> addQuery8(events);
      case "11" -> addQuery11(events);
      default -> throw new IllegalArgumentException("query=" + query + "; expected 3, 5, 8 or 11");
    };
  }

  private static DataStream<? extends Tuple> addQuery3(DataStream<Event> events) {
    SingleOutputStreamOperator<Tuple2<Long, Long>> auctions = events.process(new SelectFunction());
    return auctions
        .keyBy(auction -> auction.f0, LONG)
        .connect(auctions.getSideOutput(PERSONS).keyBy(person -> person.f0, LONG))
        .process(new JoinFunction());
  }

  private static DataStream<? extends Tuple> addQuery5(DataStream<Event> events) {
    TypeInformation<Tuple3<Long, Long, Long>> countType = TUPLE(LONG, LONG, LONG);
    FlatMapFunction<Event, Long> selectAuction =
        (event, output) -> {
          if (event instanceof Bid bid) output.collect(bid.auction());
        };
    WindowFunction<Long, Tuple3<Long, Long, Long>, Long, TimeWindow> emitCount =
        (auction, window, counts, output) ->
            output.collect(Tuple3.of(window.getEnd(), auction, counts.iterator().next()));
    WindowFunction<long[], Tuple3<Long, Long, Long>, Long, TimeWindow> emitMaximum =
        (windowEnd, _, maximums, output) -> {
          long[] maximum = maximums.iterator().next();
          for (int index = 1; index < maximum.length; index++) {
            output.collect(Tuple3.of(windowEnd, maximum[index], maximum[0]));
          }
        };
    return events
        .flatMap(selectAuction, LONG)
        .keyBy(auction -> auction, LONG)
        .window(SlidingEventTimeWindows.of(SIZE, SLIDE))
        .aggregate(new CountFunction(), emitCount, LONG_ARRAY, countType)
        .keyBy(count -> count.f0, LONG)
        .window(TumblingEventTimeWindows.of(SLIDE))
        .aggregate(new MaximumFunction(), emitMaximum, LONG_ARRAY, countType);
  }

  /** The activity of a person is the id, the name or "", and whether there is an auction. */
  private static DataStream<? extends Tuple> addQuery8(DataStream<Event> events) {
    FlatMapFunction<Event, Tuple3<Long, String, Boolean>> selectActivity =
        (event, output) -> {
          if (event instanceof Person person)
            output.collect(Tuple3.of(person.id(), person.name(), false));
          if (event instanceof Auction auction)
            output.collect(Tuple3.of(auction.seller(), "", true));
        };
    WindowFunction<Tuple3<Long, String, Boolean>, Tuple3<Long, String, Long>, Long, TimeWindow>
        emitSeller =
            (person, window, activities, output) -> {
              Tuple3<Long, String, Boolean> activity = activities.iterator().next();
              if (activity.f2 && !activity.f1.isEmpty())
                output.collect(Tuple3.of(person, activity.f1, window.getStart()));
            };
    return events
        .flatMap(selectActivity, TUPLE(LONG, STRING, BOOLEAN))
        .keyBy(activity -> activity.f0, LONG)
        .window(TumblingEventTimeWindows.of(SIZE))
        .reduce(
            (first, second) ->
                Tuple3.of(
                    first.f0, first.f1.isEmpty() ? second.f1 : first.f1, first.f2 || second.f2),
            emitSeller,
            TUPLE(LONG, STRING, LONG));
  }

  /** Flink also joins records exactly one gap apart, so its gap is 1 ms shorter. */
  private static DataStream<? extends Tuple> addQuery11(DataStream<Event> events) {
    FlatMapFunction<Event, Long> selectBidder =
        (event, output) -> {
          if (event instanceof Bid bid) output.collect(bid.bidder());
        };
    WindowFunction<Long, Tuple4<Long, Long, Long, Long>, Long, TimeWindow> emitSession =
        (bidder, window, counts, output) ->
            output.collect(
                Tuple4.of(
                    bidder, counts.iterator().next(), window.getStart(), window.getEnd() + 1));
    return events
        .flatMap(selectBidder, LONG)
        .keyBy(bidder -> bidder, LONG)
        .window(EventTimeSessionWindows.withGap(SIZE.minusMillis(1)))
        .aggregate(new CountFunction(), emitSession, LONG_ARRAY, TUPLE(LONG, LONG, LONG, LONG));
  }

  /** Emits the seller and id of auctions, and persons as a side output. */
  private static final class SelectFunction extends ProcessFunction<Event, Tuple2<Long, Long>> {
    private static final long serialVersionUID = 1;

    @Override
    public void processElement(Event event, Context context, Collector<Tuple2<Long, Long>> output) {
      if (event instanceof Auction auction && auction.category() == 10) {
        output.collect(Tuple2.of(auction.seller(), auction.id()));
      } else if (event instanceof Person person && STATES.contains(person.state())) {
        context.output(
            PERSONS, Tuple4.of(person.id(), person.name(), person.city(), person.state()));
      }
    }
  }

  @SuppressWarnings("NullAway.Init")
  private static final class JoinFunction
      extends KeyedCoProcessFunction<
          Long,
          Tuple2<Long, Long>,
          Tuple4<Long, String, String, String>,
          Tuple4<String, String, String, Long>> {
    private static final long serialVersionUID = 1;

    private transient ValueState<Tuple4<Long, String, String, String>> sellerState;
    private transient ListState<Long> pendingAuctionIds;

    @Override
    public void open(OpenContext context) {
      sellerState = getRuntimeContext().getState(new ValueStateDescriptor<>("seller", PERSON_TYPE));
      pendingAuctionIds =
          getRuntimeContext().getListState(new ListStateDescriptor<>("pending", LONG));
    }

    @Override
    public void processElement1(
        Tuple2<Long, Long> auction,
        Context context,
        Collector<Tuple4<String, String, String, Long>> output)
        throws Exception {
      Tuple4<Long, String, String, String> seller = sellerState.value();
      if (seller == null) {
        pendingAuctionIds.add(auction.f1);
      } else {
        output.collect(Tuple4.of(seller.f1, seller.f2, seller.f3, auction.f1));
      }
    }

    @Override
    public void processElement2(
        Tuple4<Long, String, String, String> seller,
        Context context,
        Collector<Tuple4<String, String, String, Long>> output)
        throws Exception {
      sellerState.update(seller.copy());
      for (Long id : pendingAuctionIds.get())
        output.collect(Tuple4.of(seller.f1, seller.f2, seller.f3, id));
      pendingAuctionIds.clear();
    }
  }

  /** Counts in place, so that an update allocates nothing. */
  private static final class CountFunction implements AggregateFunction<Long, long[], Long> {
    private static final long serialVersionUID = 1;

    @Override
    public long[] createAccumulator() {
      return new long[1];
    }

    @Override
    public long[] add(Long record, long[] count) {
      count[0]++;
      return count;
    }

    @Override
    public Long getResult(long[] count) {
      return count[0];
    }

    @Override
    public long[] merge(long[] first, long[] second) {
      first[0] += second[0];
      return first;
    }
  }

  /** The accumulator is the highest count, followed by the auctions that have it. */
  private static final class MaximumFunction
      implements AggregateFunction<Tuple3<Long, Long, Long>, long[], long[]> {
    private static final long serialVersionUID = 1;

    @Override
    public long[] createAccumulator() {
      return new long[1];
    }

    @Override
    public long[] add(Tuple3<Long, Long, Long> count, long[] maximum) {
      return count.f2 < maximum[0] ? maximum : merge(maximum, new long[] {count.f2, count.f1});
    }

    @Override
    public long[] getResult(long[] maximum) {
      return maximum;
    }

    @Override
    public long[] merge(long[] first, long[] second) {
      if (first[0] != second[0]) return first[0] > second[0] ? first : second;
      long[] merged = Arrays.copyOf(first, first.length + second.length - 1);
      System.arraycopy(second, 1, merged, first.length, second.length - 1);
      return merged;
    }
  }
}
