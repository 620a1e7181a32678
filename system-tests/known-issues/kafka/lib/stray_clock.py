"""Input and checks for a meter job whose partition 0 starts with a stray clock value."""
import glob, json
from harness import *
from broker import BROKER_PORT, start_broker
from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic

SERVERS = f"127.0.0.1:{BROKER_PORT}"
CLIENT_PROPERTIES = {"bootstrap.servers": SERVERS, "log_level": 0}
START_MILLIS, READING_COUNT, HALTED_EXIT_CODE = 1_700_000_100_000, 20, 6
ARGUMENTS = ["run", "meter", "--input", f"kafka://{SERVERS}/readings", "--input-format", "json", "--output", get_path("output"),
             "--directory", get_path("state"), "--parallelism", 1, "--checkpoint-interval", "500ms",
             "--state-memory", "128m", "--disk-cache", "256m"]


def write_readings(producer, partition, indexes, clock_error_millis=0):
    """Partition 0's feeder exceeds its limit in the third minute."""
    for index in indexes:
        timestamp = START_MILLIS + index * 15_000
        reading = dict(meter_id=partition + 1, feeder_id=partition + 1, timestamp=timestamp, received_at=timestamp + 16_000 + clock_error_millis,
                       energy_milliwh=90_000_000 if partition == 0 and index // 4 == 2 else 5)
        producer.produce("readings", json.dumps(reading), partition=partition)
    if producer.flush(30):
        raise HarnessError(f"the readings of partition={partition} were not written")


def has_published(*offsets):
    expected = {str(partition): offset for partition, offset in enumerate(offsets)}
    return any(json.load(open(path))["offsets"] == expected for path in glob.glob(get_path("output/checkpoint-*/commit.json")))


def wait_for_offsets(*offsets):
    wait_until(lambda: has_published(*offsets), 60, f"offsets={offsets} were not published")


def create_readings_topic():
    """Starts a broker with a topic of two partitions, and returns its admin client and a producer."""
    start_broker()
    admin = AdminClient(CLIENT_PROPERTIES)
    admin.create_topics([NewTopic("readings", 2, 1)])["readings"].result()
    return admin, Producer(CLIENT_PROPERTIES)


def check_alarms():
    states = [json.loads(line)["state"] for path in sorted(glob.glob(get_path("output/checkpoint-*/alarms/*.jsonl"))) for line in open(path)]
    print(f"expected: alarm_states=['raised', 'cleared']; actual: alarm_states={states}")
    return states == ["raised", "cleared"]
