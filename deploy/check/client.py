"""Operates the jobs as a user does, and records each command, its answer and the leader's status."""

import json
import ssl
import subprocess
import threading
import time
import urllib.request

from deployment import PROJECT_DIRECTORY

WEIR = str(PROJECT_DIRECTORY / "bin/weir")
STATUS_FIELDS = ("state", "message", "epoch", "latest_checkpoint", "published_checkpoint")
TIMEOUT_SECONDS = 120


def wait_until(description, get_value):
    deadline = time.time() + TIMEOUT_SECONDS
    while not (value := get_value()):
        if time.time() > deadline:
            raise TimeoutError(f"P5: {description}: not within {TIMEOUT_SECONDS} s")
        time.sleep(0.2)
    return value


class Client:
    def __init__(self, cluster_flags, directory):
        self.cluster_flags, self.log, self.lock = cluster_flags, open(directory / "events.jsonl", "w"), threading.Lock()
        _, urls, _, credentials = cluster_flags
        token = subprocess.check_output([WEIR, "credentials", "token", "--directory", credentials], text=True)
        self.headers = {"Authorization": f"Bearer {token.strip()}"}
        self.tls_context = ssl.create_default_context(cafile=f"{credentials}/ca.pem")
        self.status = {"request_time": 0}
        for url in urls.split(","):
            threading.Thread(target=self.poll_status, args=[url], daemon=True).start()

    def record_event(self, kind, **fields):
        with self.lock:
            print(json.dumps({"kind": kind, "time": time.time(), **fields}), file=self.log, flush=True)

    def poll_status(self, url):
        while True:
            time.sleep(0.3)
            request_time = time.time()
            try:
                request = urllib.request.Request(f"{url}/api/v1/status", headers=self.headers)
                with urllib.request.urlopen(request, timeout=2, context=self.tls_context) as response:
                    status = json.load(response)
            except OSError:
                continue  # A standby, or a coordinator with a fault.
            for job in status["jobs"]:
                fields = {name: job[name] for name in STATUS_FIELDS}
                self.record_event("status", job=job["name"], request_time=request_time, **fields)
            self.status = {"request_time": request_time, **status}

    def get_status(self):
        now = time.time()
        return wait_until("a leader answers", lambda: (status := self.status)["request_time"] > now and status)

    def get_job(self, name):
        return wait_until(f"job={name} is listed", lambda: [j for j in self.get_status()["jobs"] if j["name"] == name])[0]

    def run_weir(self, *arguments):
        arguments, start_time = list(map(str, arguments)), time.time()
        result = subprocess.run([WEIR, *arguments, *self.cluster_flags], capture_output=True, text=True,
                                timeout=TIMEOUT_SECONDS)
        self.record_event("command", arguments=arguments, start_time=start_time, exit_code=result.returncode,
                          answer=result.stdout + result.stderr)
        return result.returncode

    def repeat_weir(self, *arguments):
        """Repeats a command that a fault may interrupt until it succeeds."""
        wait_until(f"weir {arguments} succeeds", lambda: self.run_weir(*arguments) == 0)
