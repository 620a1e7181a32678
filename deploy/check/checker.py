#!/usr/bin/python3 -B
"""Checks the record of a run against docs/guarantees.md. Usage: checker.py RECORD_DIRECTORY"""

import gc
import gzip
import itertools
import json
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from decimal import Decimal
from pathlib import Path

from models import COLUMNS, MeterModel, RatingModel

ROW_DECODER = json.JSONDecoder(parse_float=Decimal)


class Violation(Exception):
    pass


def require(condition, message, *arguments):
    if not condition:
        raise Violation(message % arguments if arguments else message)


def read_lines(path):
    with gzip.open(path, "rt") if path.suffix == ".gz" else open(path) as lines:
        yield from map(json.loads, lines)


def parse_row(stream, text):
    row = ROW_DECODER.decode(text)
    require(len(row) == len(COLUMNS[stream]) + (stream == "rejected"), "unexpected columns in stream=%s: %s", stream, text)
    if stream == "totals":
        row["charge"] = Decimal(row["charge"])
    return stream, *map(row.__getitem__, COLUMNS[stream])


def read_sends(directory, job):
    """Returns (send time, confirmation time, record) in offset order, by the partition's name in a commit record."""
    sends, repeated_batches = defaultdict(list), []
    for send_time, confirmation_time, topic, partition, offset, record in read_lines(directory / "sends.gz"):
        if topic in job["topics"]:
            log = sends[str(partition) if topic == job["topics"][0] else f"{topic}/{partition}"]
            # librdkafka may raise its epoch and send a batch again, and then confirms only the second copy.
            if isinstance(offset, int) and offset > len(log):
                repeated_batches.append((topic, log, len(log), offset))
                log.extend([None] * (offset - len(log)))
            # Kafka may confirm a repeated batch without an offset.
            require(offset in (len(log), None), "input: topic=%s answered %s, expected offset=%d", topic, offset, len(log))
            log.append((send_time, confirmation_time, record))
    for topic, log, start, end in repeated_batches:
        batch = log[end:2 * end - start]
        require(len(batch) == end - start and None not in batch,
                "input: topic=%s answered %s, expected offset=%d", topic, end, start)
        log[start:end] = batch
    return sends


def read_output(path):
    """Returns the commit records with their times, and the rows by checkpoint. Checks Kafka's order of rows."""
    commits, rows, last_checkpoints, partitions, revisions = [], defaultdict(list), {}, {}, {}
    for time, stream, checkpoint, partition, _, text in read_lines(path):
        if stream == "commits":
            require(not commits or checkpoint > commits[-1]["checkpoint"], f"P2: checkpoint={checkpoint} is out of order")
            commits.append({"time": time, **json.loads(text)})
            continue
        row = parse_row(sys.intern(stream), text)
        rows[checkpoint].append(row)
        if partition is None:
            continue
        require(checkpoint >= last_checkpoints.get((stream, partition), 0), "P2: %s follows a later checkpoint", row)
        last_checkpoints[stream, partition] = checkpoint
        if stream not in ("rejected", "unrated"):
            require(partitions.setdefault(row[:2], partition) == partition, "P3: the key of %s changed its partition", row)
        if stream == "usage":
            require(row[3] > revisions.get(row[1:3], -1), "P3: %s follows a later revision", row)
            revisions[row[1:3]] = row[3]
    require(commits, "P5: no commit record")
    orphans = set(rows) - {commit["checkpoint"] for commit in commits}
    require(not orphans, f"P2: the rows of checkpoints={sorted(orphans)} have no commit record")
    return commits, rows


def keep_last_billing_rows(rows):
    billing = {row[1:3]: row for row in rows if row[0] == "billing"}
    return [row for row in rows if row[0] != "billing"] + list(billing.values())


def check_start_offsets(job, sends, commits):
    start_offsets = commits[0].get("start_offsets", {})
    require(all(commit.get("start_offsets", {}) == start_offsets for commit in commits), "start_offsets changed")
    for partition, log in sends.items():
        offset, start = start_offsets.get(partition, 0), job["start"]
        if start == "latest":
            is_expected = log[offset][1] >= job["submit_time"] and (not offset or log[offset - 1][0] <= job["time"])
        elif isinstance(start, int):
            is_expected = offset == next(index for index, send in enumerate(log) if send[0] >= start)
        else:
            is_expected = offset == start.get(partition, 0)
        require(is_expected, f"partition={partition} starts at offset={offset}, which is not start={start}")
    return start_offsets


def compare_rows(job, sends, commits, rows, parameters_by_savepoint):
    """P2 to P4: each checkpoint has exactly the model's rows, and the last one covers all input."""
    model = MeterModel() if job["type"] == "meter" else RatingModel()
    offsets, parameters = check_start_offsets(job, sends, commits), job["parameters"]
    is_postgresql = job["output"].startswith("postgresql:")
    for _, snapshot in itertools.groupby(commits, lambda commit: commit["time" if is_postgresql else "checkpoint"]):
        expected, actual = [], []
        for commit in snapshot:
            checkpoint, records = commit["checkpoint"], {}
            for partition, log in sends.items():
                start, end = offsets.get(partition, 0), commit["offsets"][partition]
                require(start <= end <= len(log), f"P2: checkpoint={checkpoint} moves {partition} from {start} to {end}")
                records[partition] = [(offset, log[offset][2]) for offset in range(start, end)]
            expected += model.compute_rows(records, parameters, commit.get("watermark"))
            actual += rows.get(checkpoint, [])
            offsets, parameters = commit["offsets"], parameters_by_savepoint.get(checkpoint, parameters)
        expected, actual = Counter(keep_last_billing_rows(expected)), Counter(actual)
        if expected.items() != actual.items():
            missing, unexpected = list(expected - actual), list(actual - expected)
            raise Violation(f"P2: checkpoint={checkpoint} lacks {len(missing)} rows, such as {missing[:3]},"
                            f" and has {len(unexpected)} unexpected rows, such as {unexpected[:3]}")
    require(offsets == {partition: len(log) for partition, log in sends.items()}, f"P4: the output ends at {offsets}")


def compare_rows_with_upgrades(job, sends, commits, rows, upgrades):
    """An upgrade that a fault interrupts takes several savepoints, and must take effect at one of them."""
    violations = []
    for savepoints in itertools.product(*(reversed(upgrade["savepoints"]) for upgrade in upgrades)):
        try:
            parameters = (upgrade["parameters"] for upgrade in upgrades)
            return compare_rows(job, sends, commits, rows, dict(zip(savepoints, parameters)))
        except Violation as violation:
            violations.append(str(violation))
    raise Violation("; or ".join(sorted(set(violations))) or "an upgrade took no savepoint")


def check_statuses(statuses, commits):
    """A replaced leader may report its old view, so a sample is compared only with checkpoints that preceded its end."""
    published = {0, *(commit["checkpoint"] for commit in commits)}
    statuses = sorted(statuses, key=lambda status: (status["epoch"], status["request_time"]))
    last_checkpoints = {status["epoch"]: status["latest_checkpoint"] for status in statuses}
    saved = 0
    for status in statuses:
        require(status["state"] != "halted", f"P5: the job halted: {status['message']}")
        require(status["latest_checkpoint"] >= saved, f"P1: checkpoint={saved} was saved before {status}")
        saved = status["latest_checkpoint"]
        require(saved in published, f"P1: the saved checkpoint={saved} was never published")
        visible = max((commit["checkpoint"] for commit in commits if commit["time"] < status["request_time"]
                       and (commit["epoch"] < status["epoch"] or commit["checkpoint"] < last_checkpoints[status["epoch"]])),
                      default=0)
        require(visible <= saved, f"P2: checkpoint={visible} was visible, but not saved in {status}")


def check_second_read(job, rows, commits, path):
    final_commits, final_rows = read_output(path)
    require([{**commit, "time": 0} for commit in commits] == [{**commit, "time": 0} for commit in final_commits],
            "P2: the commit records changed after they were visible")
    first, second = ([row for key in sorted(table) for row in table[key]] for table in (rows, final_rows))
    if job["output"].startswith("postgresql:"):
        first = keep_last_billing_rows(first)
    require(Counter(first).items() == Counter(second).items(), "P2: rows changed after they were visible")


def measure_lags(sends, commits, steps):
    """Returns, by step index, the longest time from the confirmation of a send to its commit record."""
    lags = defaultdict(float)
    for previous, commit in itertools.pairwise(commits):
        oldest = min((log[previous["offsets"][partition]][1] for partition, log in sends.items()
                      if previous["offsets"][partition] < commit["offsets"][partition]), default=commit["time"])
        index = sum(step["time"] <= oldest for step in steps) - 1
        lags[index] = max(lags[index], commit["time"] - oldest)
    return lags


def check_job(directory, job, events):
    """Returns whether the job kept all promises, a summary or the first violation, and its lags."""
    def select_events(kind):
        return [event for event in events if event["kind"] == kind and event.get("job", job["job"]) == job["job"]]

    try:
        sends = read_sends(directory, job)
        commits, rows = read_output(directory / f"{job['job']}.gz")
        compare_rows_with_upgrades(job, sends, commits, rows, select_events("upgrade"))
        check_second_read(job, rows, commits, directory / f"{job['job']}.final.gz")
        check_statuses(select_events("status"), commits)
    except Violation as violation:
        return False, f"VIOLATION {violation}", {}
    summary = (f"exact: {sum(map(len, sends.values()))} sends, {len(commits)} commit records,"
               f" {sum(map(len, rows.values()))} rows, {len(select_events('upgrade'))} upgrades, epoch {commits[-1]['epoch']}")
    return True, summary, measure_lags(sends, commits, select_events("step"))


def check_record(directory):
    """Prints the verdict, and returns the exit code."""
    events = list(read_lines(directory / "events.jsonl"))
    jobs, steps, failures = ([event for event in events if event["kind"] == kind] for kind in ("job", "step", "failure"))
    with ProcessPoolExecutor(initializer=gc.disable) as executor:
        results = list(executor.map(check_job, itertools.repeat(directory), jobs, itertools.repeat(events)))
    print("Worst lag in seconds of", ", ".join(job["job"] for job in jobs))
    for index, step in enumerate(steps):
        print(*(f"{lags.get(index, 0):6.1f}" for _, _, lags in results), "", step["name"])
    for job, (_, summary, _) in zip(jobs, results):
        print(f"{job['job']}: {summary}")
    for failure in failures:
        print("VIOLATION", failure["message"])
    is_passed = bool(jobs) and not failures and all(is_exact for is_exact, _, _ in results)
    print("PASSED" if is_passed else "FAILED")
    return 0 if is_passed else 1


if __name__ == "__main__":
    sys.exit(check_record(Path(sys.argv[1])))
