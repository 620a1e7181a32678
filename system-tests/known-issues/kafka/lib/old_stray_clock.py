"""Resumes a meter job whose manifest of version 4 holds an invalid and a stray record of partition 0."""
from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import ConfigResource
from stray_clock import *


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


def downgrade_manifests():
    added_names = ("firstOffset", "clockJumpDecisions", "replacedSources")
    for path in glob.glob(get_path("state/snapshots/jobs/*/data/*manifest*")):
        manifest = json.loads(open(path).read().partition("\n")[2],
                              object_hook=lambda fields: {name: value for name, value in fields.items() if name not in added_names})
        body = json.dumps(manifest)
        with open(path, "w") as file:
            file.write(f"weir-manifest 4 {compute_crc32c(body.encode()):08x}\n{body}")


def set_retention(admin, retention_millis):
    resource = ConfigResource("topic", "readings", {"retention.ms": str(retention_millis)})
    admin.alter_configs([resource])[resource].result()


def expire_records(admin):
    set_retention(admin, 1)
    consumer = Consumer({**CLIENT_PROPERTIES, "group.id": "test"})
    wait_until(lambda: consumer.get_watermark_offsets(TopicPartition("readings", 0), 30)[0] == 2, 60, "the records have not expired")
    consumer.close()
    set_retention(admin, -1)


def resume_old_checkpoint(start, other_record_count, deletes_records):
    """Partition 1 has other_record_count records in the checkpoint. deletes_records lets all records expire before the resume."""
    admin, producer = create_readings_topic("log.retention.check.interval.ms=500\nlog.initial.task.delay.ms=0\n")
    ARGUMENTS[ARGUMENTS.index("--input") + 1] += f"?start={start}"
    job = start_process("job", [CHECKOUT + "/bin/weir", *ARGUMENTS])
    wait_for_offsets(0, 0)
    producer.produce("readings", "invalid", partition=0)
    write_readings(producer, 0, [0], clock_error_millis=10 * 86_400_000)
    write_readings(producer, 1, range(other_record_count))
    wait_for_offsets(2, other_record_count)
    job.terminate()
    job.wait(60)
    downgrade_manifests()
    if deletes_records:
        expire_records(admin)
    write_readings(producer, 0, range(1, READING_COUNT))
    job = start_process("job", [CHECKOUT + "/bin/weir", *ARGUMENTS])
    wait_until(lambda: job.poll() is not None or has_published(READING_COUNT + 1, other_record_count), 60, "the job has neither halted nor published")
    if job.poll() == HALTED_EXIT_CODE:
        # The halt names the start offset in place of that of a deleted record.
        decision = "0:0=reject" if deletes_records else "0:1=reject"
        if decision not in read_log("job"):
            print(f"expected: a halt that names {decision}; actual: {read_log('job')}")
            return False
        start_process("job", [CHECKOUT + "/bin/weir", *ARGUMENTS, "--on-clock-jump", decision])
    write_readings(producer, 1, range(other_record_count, READING_COUNT))
    wait_for_offsets(READING_COUNT + 1, READING_COUNT)
    return check_alarms()
