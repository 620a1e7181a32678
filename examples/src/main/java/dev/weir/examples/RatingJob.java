package dev.weir.examples;

import dev.weir.api.*;
import dev.weir.api.BroadcastTable;
import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.KeyedTable;
import dev.weir.api.OutputTag;
import dev.weir.api.Pipeline;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;

/**
 * Rates meter readings by time of use. A keyed table has each meter's contract, and a broadcast
 * table has the tariffs. Charges are exact; rounding is left to the invoice.
 */
public final class RatingJob implements Job {
  record Reading(long meterId, Instant time, long energyWh) {}

  record Contract(String tariff) {}

  /**
   * Prices are for one kWh. The peak price applies from the local hour {@code peakStart} until
   * {@code peakEnd}.
   */
  record Tariff(
      String zone, int peakStart, int peakEnd, BigDecimal peakPrice, BigDecimal offPeakPrice) {
    Tariff {
      if (peakStart < 0 || peakStart > peakEnd || peakEnd > 24)
        throw new IllegalArgumentException("expected 0 <= peak_start <= peak_end <= 24");
      try {
        var _ = ZoneId.of(zone);
      } catch (DateTimeException exception) {
        throw new IllegalArgumentException("zone=" + zone + " is unknown", exception);
      }
    }

    BigDecimal getPrice(Instant time) {
      int hour = time.atZone(ZoneId.of(zone)).getHour();
      return hour >= peakStart && hour < peakEnd ? peakPrice : offPeakPrice;
    }
  }

  record Total(long meterId, long energyWh, BigDecimal charge) {}

  private static final OutputTag<Reading> UNRATED = new OutputTag<>("unrated");

  @Override
  public String getName() {
    return "rating";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    var pipeline = new Pipeline(Connectors.createSinks(arguments, "output"));
    var contractSource =
        Connectors.createTableSource(
            arguments, "contracts", "meter_id", Long.class, Contract.class);
    var tariffSource =
        Connectors.createTableSource(arguments, "tariffs", "tariff", String.class, Tariff.class);
    var contracts =
        pipeline.readKeyedTable("contracts", contractSource, Long.class, Contract.class);
    var tariffs = pipeline.readBroadcastTable("tariffs", tariffSource, String.class, Tariff.class);
    var totals =
        pipeline
            .readSource("readings", Connectors.createSource(arguments, "input", Reading.class))
            .partitionByKey(Reading::meterId, Long.class, Reading.class)
            .connectTable(contracts)
            .connectTable(tariffs)
            .applyFunction("rate", registry -> new RateFunction(registry, contracts, tariffs));
    totals.writeUpserts("totals", Total.class, "meter_id");
    totals.getSideOutput(UNRATED).writeAppends("unrated", Reading.class);
    return pipeline;
  }

  private static final class RateFunction implements KeyedFunction<Long, Reading, Total> {
    private final KeyedTable<Long, Contract> contracts;
    private final BroadcastTable<String, Tariff> tariffs;
    private final ValueState<Total> totalState;

    RateFunction(
        StateRegistry registry,
        KeyedTable<Long, Contract> contracts,
        BroadcastTable<String, Tariff> tariffs) {
      this.contracts = contracts;
      this.tariffs = tariffs;
      totalState = registry.declareValueState("total", Total.class);
    }

    @Override
    public void processRecord(Reading reading, KeyedContext<Long, Total> context) {
      Contract contract = contracts.getRow(context);
      Tariff tariff = contract == null ? null : tariffs.getRow(contract.tariff(), context);
      if (tariff == null) {
        context.emitRecord(UNRATED, reading);
        return;
      }
      BigDecimal energyKwh = BigDecimal.valueOf(reading.energyWh()).movePointLeft(3);
      BigDecimal charge = energyKwh.multiply(tariff.getPrice(reading.time()));
      Total previous =
          totalState.getValueOrDefault(new Total(reading.meterId(), 0, BigDecimal.ZERO));
      Total total =
          new Total(
              reading.meterId(),
              Math.addExact(previous.energyWh(), reading.energyWh()),
              previous.charge().add(charge));
      totalState.setValue(total);
      context.emitRecord(total);
    }
  }
}
