"""A file system fails on one of two workers. The job must continue on the other."""
import ctypes
from harness import *

RECOVERY_TIMEOUT = 120  # Without a failover, the job never continues.
FILE_COUNT, FILE_ROW_COUNT = 4, 200_000


def mount_hung_file_system(path):
    """No process serves this FUSE mount, so each access blocks, as on a hard NFS mount."""
    options = f"fd={os.open('/dev/fuse', os.O_RDWR)},rootmode=40000,user_id=0,group_id=0"
    return ctypes.CDLL(None).mount(b"hung", path.encode(), b"fuse", 0, options.encode()) == 0


def mount_on_worker(worker, mount, path):
    """Mounts in the worker's own namespace, from a child process that holds the mount's descriptor."""
    read_end, write_end = os.pipe()
    if os.fork() == 0:
        try:
            is_mounted = ctypes.CDLL(None).setns(os.open(f"/proc/{worker.pid}/ns/mnt", os.O_RDONLY), 0) == 0 and mount(path)
            os.write(write_end, b"1" if is_mounted else b"0")
            while os.path.exists(f"/proc/{worker.pid}/ns/mnt"):
                time.sleep(0.2)
        finally:
            os._exit(0)
    os.close(write_end)
    if os.read(read_end, 1) != b"1":
        raise SkipError(f"{mount.__name__} is not permitted")


def check_failover(mount, directory_name):
    """worker-1 has the only task when `mount` covers the directory. A rescale then reopens all files."""
    os.mkdir(get_path("input"))
    for index in range(FILE_COUNT):
        with open(get_path("input", f"{index}.csv"), "w") as file:
            file.write("number\n" + "".join(f"{number}\n" for number in range(FILE_ROW_COUNT)))
    cluster = Cluster()
    cluster.start_coordinator(1)
    worker = cluster.start_worker(1, wrapper=["unshare", "--mount"])
    jar = build_jar(LIBRARY + "/DelayJob.java")
    cluster.wait_for_workers(1)
    cluster.run_command("submit", "delay", "--jar", jar, "--input", "input", "--output", "output", "--delay-micros", 200,
                        "--parallelism", 1, "--checkpoint-interval", "500ms", check=True)
    cluster.start_worker(2)
    cluster.wait_for_workers(2)
    cluster.wait_for_publications(2, "delay")
    mount_on_worker(worker, mount, get_path(directory_name))
    cluster.run_command("rescale", "delay", "--parallelism", 2, timeout=5)
    target = cluster.get_job("delay")["latest_checkpoint"] + 4
    wait_until(lambda: (job := cluster.get_job("delay"))["state"] == "halted" or job["published_checkpoint"] >= target,
               RECOVERY_TIMEOUT, "", required=False)
    print_event(f"expected: published={target}; actual: {cluster.describe_job('delay')}")
    return cluster.get_job("delay")["published_checkpoint"] >= target
