"""Runs the meter job on Kafka under a fetch quota."""
from stray_clock import *
from broker import JAVA

RUN_FLAGS = ["--directory", get_path("state"), "--checkpoint-interval", "500ms", "--state-memory", "128m", "--disk-cache", "256m"]


def set_fetch_quota(bytes_per_second):
    subprocess.run([*JAVA, "-cp", CHECKOUT + "/weir-servers/target/server-lib/*", CHECKOUT + "/system-tests/known-issues/kafka/lib/SetFetchQuota.java",
                    SERVERS, str(bytes_per_second)], check=True, capture_output=True)
