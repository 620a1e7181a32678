"""Follows a job's output as a client does, and records each row with the time at which it became visible.

A reader yields lists of (stream, checkpoint, partition, offset, JSON text); partition and offset are Kafka's.
An empty list means that it has read everything that is visible.
"""

import gzip
import json
import time
from pathlib import Path
from urllib.parse import urlsplit

import psycopg2
from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, TopicPartition


def read_kafka(location):
    url = urlsplit(location)
    prefix = url.path[1:] + "."
    consumer = Consumer({"bootstrap.servers": url.netloc, "group.id": "unused", "enable.auto.commit": False,
                         "isolation.level": "read_committed", "enable.partition.eof": True, "check.crcs": True,
                         "auto.offset.reset": "error", "socket.timeout.ms": 3000, "fetch.wait.max.ms": 100,
                         "reconnect.backoff.max.ms": 500, "log_level": 0})
    unread = {(name, index) for name, topic in consumer.list_topics(timeout=60).topics.items()
              if name.startswith(prefix) for index in topic.partitions}
    consumer.assign([TopicPartition(name, index, OFFSET_BEGINNING) for name, index in unread])
    while True:
        rows = []
        for message in consumer.consume(10_000, 0.05):
            if not message.error():
                unread.add((message.topic(), message.partition()))
                stream, text = message.topic()[len(prefix):], message.value().decode()
                header = json.loads(text) if stream == "commits" else dict(message.headers())
                rows.append((stream, int(header["checkpoint"]), message.partition(), message.offset(), text))
            elif message.error().code() == KafkaError._PARTITION_EOF:
                unread.discard((message.topic(), message.partition()))
        if rows or not unread:
            yield rows


def read_directory(location):
    visited = set()
    while True:
        rows = []
        for directory in sorted(set(Path(location).glob("checkpoint-*")) - visited):
            visited.add(directory)
            checkpoint = int(directory.name.removeprefix("checkpoint-"))
            for path in directory.glob("*/*.jsonl"):
                rows += [(path.parent.name, checkpoint, None, None, line) for line in path.read_text().splitlines()]
            rows.append(("commits", checkpoint, None, None, (directory / "commit.json").read_text()))
        yield rows
        time.sleep(0.1)


def read_postgresql(location):
    """Each list is one snapshot, so it has only the last billing row of a key."""
    connection = psycopg2.connect(location.partition("?")[0], application_name="recorder")
    connection.set_session(isolation_level="REPEATABLE READ")
    last_checkpoint = 0
    while True:
        with connection, connection.cursor() as cursor:
            cursor.execute("SELECT 'commits', checkpoint, NULL, NULL, commit_record::text FROM weir_commits"
                           " WHERE checkpoint > %s ORDER BY checkpoint", [last_checkpoint])
            commits = cursor.fetchall()
            rows = []
            for table in ("billing", "usage", "alarms", "rejected"):
                cursor.execute(f"SELECT '{table}', weir_checkpoint, NULL, NULL, (to_jsonb(t) - 'weir_checkpoint')::text"
                               f" FROM {table} t WHERE weir_checkpoint > %s", [last_checkpoint])
                rows += cursor.fetchall()
        last_checkpoint = commits[-1][1] if commits else last_checkpoint
        yield rows + commits
        time.sleep(0.5)


def record_output(location, path, stop_event):
    """Writes [time, *row] for each row to path, until stop_event is set and no row has appeared for 3 s."""
    read_rows = {"kafka": read_kafka, "postgresql": read_postgresql, "": read_directory}[urlsplit(location).scheme]
    last_row_time = time.time()
    with gzip.open(path, "wt", 1) as log:
        for rows in read_rows(location):
            now = time.time()
            log.write("".join(json.dumps([now, *row]) + "\n" for row in rows))
            if rows or not stop_event.is_set():
                last_row_time = now
            elif now - last_row_time > 3:
                return
