#!/usr/bin/python3 -B
"""Starts a deployment, runs five jobs under load through a seeded plan of faults and operations, and checks the record."""

import argparse
import multiprocessing
import os
import random
import subprocess
import sys
import time
from pathlib import Path

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, NewTopic

import load
from checker import check_record
from client import WEIR, Client, wait_until
from deployment import PROJECT_DIRECTORY, SERVICES, Deployment, map_in_parallel
from recorder import record_output

# Each step is a fault with its targets. A target is one process of a service, the leader, or "all" of a service.
STEPS = [
    *((fault, [target]) for target in ("worker", "leader", "kafka", "minio", "zookeeper")
      for fault in ("kill", "freeze", "lose disk") if (fault, target) != ("lose disk", "leader")),
    *((fault, ["worker"]) for fault in ("restore old disk", "delete files", "fill disk", "slow down", "small heap")),
    ("clock ahead", ["leader", "worker"]),
    ("clock behind", ["leader", "worker"]),
    ("cut off", ["leader", "worker"]),
    ("kill", ["leader", "worker"]),
    ("lose disk", ["all worker"]),
    ("kill", [f"all {service}" for service in SERVICES]),
    ("rolling restart", []),
]
# What happens during a step's fault.
OPERATIONS = ("upgrade", "close", "rescale", "upgrade", "stop and resume", "mistakes")
PARAMETER_VALUES = {
    "time-zone": ["Europe/London", "Asia/Kolkata", "America/New_York", "Pacific/Auckland"],
    "allowed-delay": ["0s", "30s", "2m", "20m"],
    "retention": ["1h", "3h", "35d"],
    "clock-confirmation": ["0s", "1m", "5m"],
    "max-clock-jump": ["1h", "2h"],
    "feeder-limit-w": [15_000, 25_000, 40_000],
    "feeder-limits": [{"1": 1}, {"2": 90_000, "3": 5_000}],
}
# The job "fixed" keeps these, so that --check-command needs to know of no upgrade. Its upgrades change SINK_SETTINGS.
FIXED_PARAMETERS = {"time-zone": "Europe/London", "allowed-delay": "30s", "retention": "3h", "clock-confirmation": "1m",
                    "feeder-limit-w": 25_000, "feeder-limits": {}}
SINK_SETTINGS = {"kafka-compression": ["lz4", "zstd"], "kafka-writer": ["direct", "direct", "producer"]}


class Run:
    def __init__(self, options):
        self.options, self.directory = options, options.directory
        self.deployment = Deployment(options.configuration, options.executor)
        self.servers = self.deployment.read_setting("kafka_servers")[0]
        self.client = Client(self.deployment.read_setting("cluster_flags"), self.directory)
        self.admin = AdminClient({"bootstrap.servers": self.servers, "log_level": 0, "reconnect.backoff.max.ms": 500})
        self.context = multiprocessing.get_context("spawn")
        self.load_stop, self.recorder_stop = self.context.Event(), self.context.Event()
        self.jobs, self.recorders = {}, []

    def start_process(self, function, *arguments):
        process = self.context.Process(target=function, args=arguments, daemon=True)
        process.start()
        return process

    def is_kafka_replicated(self):
        try:
            metadata = self.admin.list_topics(timeout=2)
        except KafkaException:
            return False
        partitions = [partition for topic in metadata.topics.values() for partition in topic.partitions.values()]
        return len(metadata.brokers) == len(self.deployment.hosts["kafka"]) and all(len(p.isrs) == 3 for p in partitions)

    def wait_for_processes(self):
        hosts = self.deployment.hosts
        wait_until("all nodes are listed", lambda: all(
            len(self.client.get_status()[f"{service}s"]) == len(hosts[service]) for service in ("coordinator", "worker")))
        wait_until("all brokers are in sync", self.is_kafka_replicated)

    def has_published(self, name, checkpoint):
        job = self.client.get_job(name)
        if job["state"] == "halted":
            raise RuntimeError(f"P5: job={name} halted: {job['message']}")
        return job["published_checkpoint"] >= checkpoint

    def wait_for_progress(self):
        def wait_for_job(name):
            checkpoint = self.client.get_job(name)["latest_checkpoint"] + 2
            wait_until(f"job={name} publishes checkpoint={checkpoint}", lambda: self.has_published(name, checkpoint))

        map_in_parallel(wait_for_job, list(self.jobs))

    def create_parameters(self, name, generator):
        """Returns random parameters for a job, and the flags that set them."""
        if name == "rating":
            return {}, []
        if name == "fixed":
            flags = {**FIXED_PARAMETERS, **{key: generator.choice(values) for key, values in SINK_SETTINGS.items()}}
            return FIXED_PARAMETERS, [f"--{key}={value}" for key, value in flags.items() if value]
        parameters = {key: generator.choice(values) for key, values in PARAMETER_VALUES.items()}
        path = self.directory / f"{name}-limits.csv"
        path.write_text("feeder_id,limit_w\n" + "".join(f"{k},{v}\n" for k, v in parameters["feeder-limits"].items()))
        return parameters, [f"--{key}={value}" for key, value in {**parameters, "feeder-limits": path}.items()]

    def submit_job(self, name, output, start, start_option, *flags):
        job_type = "rating" if name == "rating" else "meter"
        topics = ["energy", *load.TABLE_TOPICS] if name == "rating" else ["readings"]
        parameters, parameter_flags = self.create_parameters(name, random.Random(f"{self.options.seed} {name}"))
        submit_time = time.time()
        self.client.repeat_weir(
            "submit", job_type, "--name", name, "--input", f"kafka://{self.servers}/{topics[0]}?start={start_option}",
            "--output", output, "--checkpoint-interval=1s", "--parallelism=4", *parameter_flags, *flags)
        self.client.record_event("job", job=name, type=job_type, topics=topics, output=output, start=start,
                                 submit_time=submit_time, parameters=parameters)
        self.jobs[name] = output
        self.recorders.append(self.start_process(record_output, output, self.directory / f"{name}.gz", self.recorder_stop))

    def start_jobs(self):
        self.deployment.start_services()
        self.wait_for_processes()
        topics = [NewTopic(name, count, 3, config={"cleanup.policy": "compact" if name in load.TABLE_TOPICS else "delete"})
                  for name, count in load.PARTITION_COUNTS.items()]
        for future in self.admin.create_topics(topics, operation_timeout=30).values():
            future.result()
        self.start_time = time.time()
        self.load = self.start_process(load.produce_load, self.servers, self.options.seed, self.options.rate,
                                       self.start_time, self.directory / "sends.gz", self.load_stop)
        time.sleep(4)
        kafka, start_second = f"kafka://{self.servers}", int(self.start_time) + 3
        jar = next(PROJECT_DIRECTORY.glob("examples/target/weir-examples-*.jar"))
        jobs = [("fixed", f"{kafka}/fixed", {}, "earliest"),
                ("zstd", f"{kafka}/zstd", "latest", "latest", "--kafka-compression=zstd"),
                ("rating", f"{kafka}/rating", {}, "earliest", f"--jar={jar}", *(
                    f"--{topic}={kafka}/{topic}" for topic in load.TABLE_TOPICS))]
        if self.options.output_directory:
            jobs.append(("directory", self.options.output_directory, start_second,
                         time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(start_second))))
        if self.options.postgresql:
            jobs.append(("postgresql", self.options.postgresql, {"0": 17, "4": 100}, "0:17,4:100"))
        map_in_parallel(lambda job: self.submit_job(*job), jobs)
        self.wait_for_progress()

    def change_parameters(self, command, name, generator):
        """Runs upgrade, or stop and resume, and records the savepoints at which the parameters can have changed."""
        parameters, flags = self.create_parameters(name, generator)
        previous_savepoints = set(self.client.get_job(name)["savepoints"])
        if command == "resume":
            self.client.repeat_weir("stop", name)
        self.client.repeat_weir(command, name, *flags, f"--parallelism={generator.randint(1, 9)}")
        savepoints = sorted(set(self.client.get_job(name)["savepoints"]) - previous_savepoints)
        if name not in ("fixed", "rating"):
            self.client.record_event("upgrade", job=name, savepoints=savepoints, parameters=parameters)
        for savepoint in sorted(previous_savepoints)[:1]:
            self.client.run_weir("savepoint", name, "--delete", savepoint)

    def make_mistake(self, name, generator):
        kafka = f"kafka://{self.servers}"
        arguments = generator.choice([
            ["submit", "meter", "--name=second", f"--input={kafka}/readings", f"--output={self.jobs[name]}"],
            ["upgrade", name, f"--input={kafka}/{'readings' if name == 'rating' else 'energy'}"],
            ["upgrade", name, f"--output={kafka}/{'zstd' if name == 'fixed' else 'fixed'}"],
            ["upgrade", name, f"--output={kafka}/empty"],
            ["upgrade", name, "--time-zone=Europe/Atlantis"],
            ["upgrade", name, "--bounded"],
            ["resume", name, "--allowed-delay=7m"],
        ])
        if self.client.run_weir(*arguments) == 0:
            self.client.record_event("failure", message=f"weir {arguments} was not refused")

    def run_operation(self, operation, name, generator):
        if operation == "upgrade":
            self.change_parameters("upgrade", name, generator)
        elif operation == "stop and resume":
            self.change_parameters("resume", name, generator)
        elif operation == "rescale":
            self.client.repeat_weir("rescale", name, f"--parallelism={generator.randint(1, 12)}")
        elif operation == "mistakes":
            self.make_mistake(name, generator)

    def select_processes(self, target, generator):
        if target == "leader":
            return [("coordinator", node["name"]) for node in self.client.get_status()["coordinators"] if node["leader"]]
        processes = self.deployment.list_processes(target.removeprefix("all "))
        return processes if target.startswith("all ") else [generator.choice(processes)]

    def run_step(self, index, fault, targets, operation):
        generator = random.Random(f"{self.options.seed} {index}")
        processes = [process for target in targets for process in self.select_processes(target, generator)]
        delay_seconds, outage_seconds = generator.uniform(0.5, 3.5), generator.choice([2, 5, 10])
        if operation == "close":
            # With a short allowed delay, the windows close just after the end of their quarter hour.
            period = 900 / load.EVENT_TIME_FACTOR
            time.sleep(-(time.time() - self.start_time) % period)
            delay_seconds /= 2

        def inject_fault():
            time.sleep(delay_seconds)
            if fault != "rolling restart":
                return self.deployment.inject_fault(fault, processes, outage_seconds)
            for process in self.deployment.list_processes("coordinator", "worker"):
                self.deployment.inject_fault("restart", [process], 0)
                self.wait_for_processes()

        name = f"{fault} ({', '.join(targets)}) during {operation}"
        print(time.strftime("%T"), index, name, flush=True)
        self.client.record_event("step", name=name, processes=processes, outage_seconds=outage_seconds)
        tasks = [lambda job=job: self.run_operation(operation, job, random.Random(f"{self.options.seed} {index} {job}"))
                 for job in self.jobs]
        map_in_parallel(lambda task: task(), [inject_fault, *tasks])
        self.wait_for_processes()
        self.wait_for_progress()

    def run_steps(self):
        generator = random.Random(self.options.seed)
        steps = generator.sample(STEPS, len(STEPS))[: self.options.step_count]
        self.client.record_event("step", name="no fault")
        time.sleep(15)
        # The copy is taken while the worker writes, so it is also inconsistent.
        self.deployment.run_on_all(self.deployment.list_processes("worker"), "cp -a $directory $directory.backup; :")
        for index, (fault, targets) in enumerate(steps):
            self.run_step(index, fault, targets, OPERATIONS[index % len(OPERATIONS)])
            if not self.load.is_alive():
                raise RuntimeError(f"the load ended with exit_code={self.load.exitcode}, so the run proves nothing")

    def drain_input(self):
        self.load_stop.set()
        self.load.join()
        self.wait_for_progress()
        self.wait_for_progress()

    def finish_record(self):
        self.load_stop.set()
        map_in_parallel(lambda name: self.client.run_weir("stop", name), list(self.jobs))
        self.load.join()
        self.recorder_stop.set()
        for name, output in self.jobs.items():
            path = self.directory / f"{name}.final.gz"
            self.recorders.append(self.start_process(record_output, output, path, self.recorder_stop))
        environment = {**os.environ, "INPUT": f"kafka://{self.servers}/readings", "OUTPUT": self.jobs["fixed"],
                       "FLAGS": " ".join(f"--{key} {value}" for key, value in FIXED_PARAMETERS.items() if value)}
        if subprocess.run(self.options.check_command, shell=True, env=environment).returncode:
            self.client.record_event("failure", message="--check-command failed")
        for process in self.recorders:
            process.join(120)
            if process.exitcode != 0:
                self.client.record_event("failure", message=f"a recorder ended with exit_code={process.exitcode}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--configuration", required=True, help="a deploy/hosts configuration that also sets WORKER_HOSTS")
    parser.add_argument("--executor", default="ssh", help="called as EXECUTOR HOST SCRIPT, to run a bash script as root")
    parser.add_argument("--directory", type=Path, required=True, help="a new directory for the record")
    parser.add_argument("--output-directory", help="adds a job that writes to this directory, which all hosts must share")
    parser.add_argument("--postgresql", help="adds a job that writes to the public schema of this database URI")
    parser.add_argument("--seed", type=int, default=1, help="selects the load, the parameters and the order of faults")
    parser.add_argument("--rate", type=int, default=2000, help="readings per second")
    parser.add_argument("--step-count", type=int, default=len(STEPS), help="runs only the first steps")
    parser.add_argument("--check-command", default=f"{WEIR} verify --input $INPUT --output $OUTPUT $FLAGS",
                        help="a second checker for the job whose parameters are fixed")
    options = parser.parse_args()
    options.directory = options.directory.resolve()
    options.directory.mkdir(parents=True)
    run = Run(options)
    run.start_jobs()
    try:
        run.run_steps()
        run.drain_input()
    except Exception as error:  # The record up to the failure is still checked.
        print(repr(error), flush=True)
        run.client.record_event("failure", message=repr(error))
    run.finish_record()
    return check_record(options.directory)


if __name__ == "__main__":
    sys.exit(main())
