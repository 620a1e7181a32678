"""Produces the seeded input, and records each send that Kafka confirms."""

import gzip
import json
import random
import time

from confluent_kafka import Producer

PARTITION_COUNTS = {"readings": 6, "energy": 3, "contracts": 2, "tariffs": 1}
TABLE_TOPICS = ("contracts", "tariffs")
METER_COUNT = 50_000
CONTRACT_COUNT = 2_000
# Monday, 2025-03-31 13:00 UTC, so that a run crosses the peak hours and the end of a month.
START_MILLIS = 1_743_426_000_000
# Event time runs this much faster than the wall clock: a quarter hour closes every 15 s.
EVENT_TIME_FACTOR = 60
MINUTE = 60_000


def encode_reading(fields):
    """Returns the proto3 message of (meter_id, feeder_id, timestamp, received_at, energy_milliwh)."""
    message = bytearray()
    for number, value in enumerate(fields, 1):
        if value is None:
            continue
        if number == 5:
            value = (value << 1) ^ (value >> 63)
        message.append(number << 3)
        while value > 127:
            message.append(value & 127 | 128)
            value >>= 7
        message.append(value)
    return bytes(message)


def create_reading(generator, now_millis):
    """Returns a partition and the fields of a record. Low meter ids are busy, so they repeat timestamps."""
    meter_id = 1 + int(METER_COUNT * generator.random() ** 3)
    timestamp = received_at = now_millis
    energy = generator.randint(-60_000, 100_000)
    partition = meter_id % PARTITION_COUNTS["readings"]
    draw = generator.random()
    if draw < 0.05:
        timestamp -= generator.randrange(240 * MINUTE)  # Late or expired.
    elif draw < 0.10:
        timestamp -= generator.randrange(3 * MINUTE)
    elif draw < 0.105:
        timestamp += generator.randrange(10 * MINUTE)
    elif draw < 0.107:
        received_at += generator.randrange(-10 * MINUTE, 10 * MINUTE)
    elif draw < 0.110:
        energy = generator.choice([None, 100_000_001])
    elif draw < 0.112:
        return partition, [None, None, None, received_at, None]
    return partition, [meter_id, 1 + meter_id % 97, timestamp - timestamp % 15_000, received_at, energy]


def create_table_change(generator, topic, key):
    if generator.random() < 0.1:
        return None
    if topic == "contracts":
        return {"meter_id": key, "tariff": f"tariff-{generator.randrange(8)}"}
    prices = {name: f"0.{generator.randrange(1000):03}" for name in ("peak_price", "off_peak_price")}
    return {"tariff": key, "zone": "UTC", "peak_start": generator.randrange(12), "peak_end": 18, **prices}


def produce_load(servers, seed, rate, start_time, path, stop_event):
    """Writes [send time, confirmation time, topic, partition, offset, record] for each send to path."""
    generator = random.Random(seed)
    # With several requests in flight, librdkafka 2.0 can skip a sequence number after NOT_ENOUGH_REPLICAS.
    producer = Producer({"bootstrap.servers": servers, "enable.idempotence": True, "message.timeout.ms": 0,
                         "max.in.flight.requests.per.connection": 1, "linger.ms": 20,
                         "socket.timeout.ms": 3000, "request.timeout.ms": 3000, "reconnect.backoff.max.ms": 500,
                         "queue.buffering.max.messages": 1_000_000, "log_level": 0})
    with gzip.open(path, "wt", 1) as log:

        def send_record(topic, partition, record, value, key=None):
            send_time = time.time()

            def record_answer(error, message):
                offset = str(error) if error else message.offset()
                print(json.dumps([send_time, time.time(), topic, partition, offset, record]), file=log)

            producer.produce(topic, value, key, partition, on_delivery=record_answer, timestamp=int(send_time * 1000))

        def send_table_change(topic, index):
            key = index if topic == "contracts" else f"tariff-{index}"
            row = create_table_change(generator, topic, key)
            send_record(topic, index % PARTITION_COUNTS[topic], [key, row], row and json.dumps(row), str(key))

        for index in range(CONTRACT_COUNT):
            send_table_change("contracts", index)
        send_count = 0
        while not stop_event.is_set():
            while send_count < (time.time() - start_time) * rate:
                now_millis = START_MILLIS + send_count * 1000 * EVENT_TIME_FACTOR // rate
                partition, fields = create_reading(generator, now_millis)
                send_record("readings", partition, fields, encode_reading(fields))
                if send_count % 5 == 0:
                    reading = {"meter_id": generator.randrange(CONTRACT_COUNT), "energy_wh": send_count % 997,
                               "time": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(now_millis // 1000))}
                    send_record("energy", reading["meter_id"] % PARTITION_COUNTS["energy"], reading, json.dumps(reading))
                if send_count % 50 == 0:
                    send_table_change("contracts", generator.randrange(CONTRACT_COUNT))
                if send_count % 500 == 0:
                    send_table_change("tariffs", generator.randrange(8))
                send_count += 1
            producer.poll(0)
            time.sleep(0.02)
        if producer.flush(120):
            raise TimeoutError("Kafka did not confirm all sends within 120 s")
