"""Starts the services of a deploy/hosts configuration, and injects faults into them through an executor."""

import shlex
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
HOSTS_DIRECTORY = PROJECT_DIRECTORY / "deploy/hosts"
SERVICES = ("zookeeper", "kafka", "minio", "coordinator", "worker")

KILL = "kill -9 $pid; while [[ -e /proc/$pid/status ]] && ! grep -q '^Threads:.1$' /proc/$pid/status; do sleep 0.05; done"
STOP = KILL.replace("-9", "-TERM")
# For each fault: the command that starts it, and the one that ends it. start_service is defined in run_command.
FAULTS = {
    "kill": (KILL, "start_service"),
    "restart": (STOP, "start_service"),
    "freeze": ("kill -STOP $pid", "kill -CONT $pid"),
    "lose disk": (f"{KILL}; find $directory -mindepth 1 -delete", "start_service"),
    "restore old disk": (f"{KILL}; find $directory -mindepth 1 -delete; cp -a $directory.backup/. $directory",
                         "start_service"),
    "delete files": ("find $directory -type f -delete", ":"),
    # Only a file system of its own is filled.
    "fill disk": ("mountpoint -q $directory && ! cat /dev/zero >$directory/filler", "rm $directory/filler"),
    "slow down": ("for _ in {1..60}; do kill -STOP $pid; sleep 0.18; kill -CONT $pid; sleep 0.02; done", ":"),
    "cut off": ("for peer in $peers; do ip route add blackhole $peer; done",
                "for peer in $peers; do ip route del blackhole $peer; done"),
    # These last until the process is restarted again.
    "clock ahead": (KILL, "FAKETIME=+3h start_with_clock"),
    "clock behind": (KILL, "FAKETIME=-20m start_with_clock"),
    "small heap": (KILL, "WEIR_JAVA_OPTIONS=-Xmx192m start_service"),
}


def map_in_parallel(function, items):
    with ThreadPoolExecutor(max(1, len(items))) as executor:
        return list(executor.map(function, items))


class Deployment:
    def __init__(self, configuration, executor):
        self.configuration, self.executor = configuration, shlex.split(executor)
        self.hosts = {service: self.read_setting(f"{service.upper()}_HOSTS") for service in SERVICES}

    def read_setting(self, name):
        script = f'. {HOSTS_DIRECTORY}/defaults.sh {self.configuration}; printf "%s\\n" "${{{name}[@]}}"'
        return subprocess.check_output(["bash", "-c", script], text=True).splitlines()

    def run_command(self, service, host, command):
        peers = " ".join(sorted({peer for hosts in self.hosts.values() for peer in hosts} - {host}))
        script = f"""
            . {HOSTS_DIRECTORY}/defaults.sh {self.configuration}
            directory=$DATA_DIRECTORY/{service} pid=$(cat $LOG_DIRECTORY/{service}.pid 2>/dev/null)
            peers=$(getent ahostsv4 {peers} | cut -d' ' -f1 | sort -u)
            start_service() {{ # A node reads MinIO's layout at its start, so it may have to wait for MinIO.
              until {HOSTS_DIRECTORY}/start-service {self.configuration} {service} {host}; do
                ((SECONDS < 60)) && sleep 1 || return
              done
            }}
            start_with_clock() {{
              LD_PRELOAD=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) FAKETIME_ONLY_CMDS=java \\
                FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 start_service
            }}
            {command}"""
        result = subprocess.run([*self.executor, host, script], capture_output=True, text=True, timeout=330)
        if result.returncode:
            raise RuntimeError(f"{command!r} failed for service={service} host={host}: {result.stderr}")

    def list_processes(self, *services):
        return [(service, host) for service in services for host in self.hosts[service]]

    def run_on_all(self, processes, command):
        map_in_parallel(lambda process: self.run_command(*process, command), processes)

    def start_services(self):
        self.run_on_all(self.list_processes("zookeeper", "kafka", "minio"), "IS_FIRST_START=1 start_service")
        self.run_command("bucket", self.hosts["minio"][0], "start_service")
        self.run_on_all(self.list_processes("coordinator", "worker"), "start_service")

    def inject_fault(self, fault, processes, seconds):
        start_command, end_command = FAULTS[fault]
        # A process that has exited by itself fails the run here.
        self.run_on_all(processes, f"grep -q '^State:.[^Z]' /proc/$pid/status || exit; {start_command}")
        time.sleep(seconds)
        self.run_on_all(processes, end_command)
