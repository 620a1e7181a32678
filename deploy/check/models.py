"""Sequential models of the meter job and the rating example, written from docs/ alone.

compute_rows gets each partition's records since the previous commit record, as (offset, record), and returns
the checkpoint's rows as tuples: the stream, and then the values of its COLUMNS.
"""

import functools
from collections import defaultdict
from datetime import datetime
from decimal import Decimal
from zoneinfo import ZoneInfo

COLUMNS = {
    "billing": ("meter_id", "period", "import_milliwh", "peak_import_milliwh", "export_milliwh", "reading_count"),
    "usage": ("meter_id", "window_start", "revision", "import_milliwh", "export_milliwh", "reading_count"),
    "alarms": ("feeder_id", "minute_start", "state", "load_w"),
    "rejected": ("partition", "offset", "reason"),
    "totals": ("meter_id", "energy_wh", "charge"),
    "unrated": ("meter_id", "time", "energy_wh"),
}
MINUTE = 60_000
WINDOW = 15 * MINUTE
NO_TIME = float("-inf")


def parse_duration(text):
    return int(text[:-1]) * {"s": 1000, "m": MINUTE, "h": 60 * MINUTE, "d": 1440 * MINUTE}[text[-1]]


@functools.cache
def classify_time(zone, timestamp):
    """Returns the billing period, and whether timestamp is in the peak hours."""
    local = datetime.fromtimestamp(timestamp // 1000, ZoneInfo(zone))
    return local.strftime("%Y-%m"), local.weekday() < 5 and 16 <= local.hour < 19


class PartitionClock:
    def __init__(self):
        self.time = self.watermark = self.expiry_limit = NO_TIME
        self.run, self.first_values = [], []

    def observe_time(self, received_at, confirmation):
        if self.time == NO_TIME:
            self.first_values.append(received_at)
            if len(self.first_values) < 3:
                return
            self.time = sorted(self.first_values)[1]
        if self.time < received_at <= self.time + confirmation:
            self.time, self.run = received_at, []
        elif received_at > self.time:
            self.run.append(received_at)
            if max(self.run) - min(self.run) >= confirmation:
                self.time, self.run = min(self.run) + confirmation, []
                self.observe_time(received_at, confirmation)

    def advance_limits(self, allowed_delay, retention):
        self.watermark = max(self.watermark, self.time - allowed_delay)
        self.expiry_limit = max(self.expiry_limit, self.watermark - retention)


class MeterModel:
    """Covers the records of load.py, none of which halts the job."""

    def __init__(self):
        self.clocks = defaultdict(PartitionClock)
        self.accepted = set()
        self.billing = defaultdict(lambda: [0, 0, 0, 0])
        self.windows = {}  # (meter_id, window_start) -> [revision, import, export, count]
        self.open_meters = defaultdict(set)  # By window_start: the meters whose revision 0 is not emitted yet.
        self.open_minutes = defaultdict(lambda: defaultdict(int))
        self.raised_feeders = set()

    def compute_rows(self, records_by_partition, parameters, stated_watermark):
        allowed_delay, retention, confirmation = (
            parse_duration(parameters[name]) for name in ("allowed-delay", "retention", "clock-confirmation"))
        rows, changed_keys = [], set()
        for partition, records in records_by_partition.items():
            clock = self.clocks[partition]
            clock.advance_limits(allowed_delay, retention)
            for offset, (meter_id, feeder_id, timestamp, received_at, energy) in records:
                if meter_id and (energy is None or abs(energy) > 100_000_000):
                    rows.append(("rejected", int(partition), offset, "invalid"))
                    continue
                clock.observe_time(received_at, confirmation)
                clock.advance_limits(allowed_delay, retention)
                if not meter_id:
                    continue
                start = timestamp - timestamp % WINDOW
                reason = ("future" if timestamp > received_at + 5 * MINUTE
                          else "expired" if start + WINDOW <= clock.expiry_limit
                          else "duplicate" if (meter_id, timestamp) in self.accepted else None)
                if reason:
                    rows.append(("rejected", int(partition), offset, reason))
                    continue
                self.accepted.add((meter_id, timestamp))
                changed_keys.add(self.add_to_billing(meter_id, timestamp, energy, parameters["time-zone"]))
                self.add_to_window(meter_id, start, energy, start + WINDOW <= clock.watermark, rows)
                minute = timestamp - timestamp % MINUTE
                if minute + MINUTE > clock.watermark:
                    self.open_minutes[minute][feeder_id] += energy
        watermark = min(clock.watermark for clock in self.clocks.values())
        if stated_watermark is not None:  # The job watermark may trail.
            watermark = min(watermark, stated_watermark)
        for start in [start for start in self.open_meters if start + WINDOW <= watermark]:
            rows += [("usage", meter, start, *self.windows[meter, start]) for meter in self.open_meters.pop(start)]
        for minute in sorted(minute for minute in self.open_minutes if minute + MINUTE <= watermark):
            self.evaluate_minute(minute, parameters, rows)
        return rows + [("billing", *key, *self.billing[key]) for key in changed_keys]

    def add_to_billing(self, meter_id, timestamp, energy, zone):
        period, is_peak = classify_time(zone, timestamp)
        totals = self.billing[meter_id, period]
        for index, amount in enumerate((max(energy, 0), max(energy, 0) * is_peak, max(-energy, 0), 1)):
            totals[index] += amount
        return meter_id, period

    def add_to_window(self, meter_id, start, energy, is_late, rows):
        window = self.windows.setdefault((meter_id, start), [0, 0, 0, 0])
        if not is_late:
            self.open_meters[start].add(meter_id)
        elif meter_id in self.open_meters[start]:
            self.open_meters[start].remove(meter_id)
            rows.append(("usage", meter_id, start, *window))
        for index, amount in enumerate((is_late, max(energy, 0), max(-energy, 0), 1)):
            window[index] += amount
        if is_late:
            rows.append(("usage", meter_id, start, *window))

    def evaluate_minute(self, minute, parameters, rows):
        for feeder_id, energy in self.open_minutes.pop(minute).items():
            load = energy * 60 // 1000
            limit = parameters["feeder-limits"].get(str(feeder_id), parameters["feeder-limit-w"])
            if feeder_id not in self.raised_feeders and abs(load) > limit:
                self.raised_feeders.add(feeder_id)
                rows.append(("alarms", feeder_id, minute, "raised", load))
            elif feeder_id in self.raised_feeders and 10 * abs(load) <= 9 * limit:
                self.raised_feeders.remove(feeder_id)
                rows.append(("alarms", feeder_id, minute, "cleared", load))


class RatingModel:
    def __init__(self):
        self.tables = {"contracts": {}, "tariffs": {}}
        self.totals = {}

    def compute_rows(self, records_by_partition, _parameters, _stated_watermark):
        rows, changed_meters = [], set()
        # The streams come first, because they see the tables at the offsets of the previous commit record.
        for partition in sorted(records_by_partition, key=lambda name: "/" in name):
            for _, record in records_by_partition[partition]:
                if "/" in partition:
                    self.tables[partition.partition("/")[0]][record[0]] = record[1]
                    continue
                meter_id, energy = record["meter_id"], record["energy_wh"]
                contract = self.tables["contracts"].get(meter_id)
                tariff = contract and self.tables["tariffs"].get(contract["tariff"])
                if not tariff:
                    rows.append(("unrated", meter_id, record["time"], energy))
                    continue
                is_peak = tariff["peak_start"] <= int(record["time"][11:13]) < tariff["peak_end"]
                charge = Decimal(tariff["peak_price" if is_peak else "off_peak_price"]) * energy / 1000
                previous_energy, previous_charge = self.totals.get(meter_id, (0, 0))
                self.totals[meter_id] = previous_energy + energy, previous_charge + charge
                changed_meters.add(meter_id)
        return rows + [("totals", meter_id, *self.totals[meter_id]) for meter_id in changed_meters]
