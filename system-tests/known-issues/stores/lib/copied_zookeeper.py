"""Starts a cluster on a copy of the ZooKeeper data of a stopped job."""
import shutil
from harness import *


def start_cluster(index):
    """Starts ZooKeeper server INDEX and a coordinator. All clusters have the same snapshot store."""
    cluster = Cluster(zookeeper=f"127.0.0.1:{PORT_BASE + index * 20}", port_offset=index * 20)
    cluster.processes["zookeeper"] = start_zookeeper_server(index, cluster.port, [])
    wait_for_port(cluster.port)
    cluster.start_coordinator(index)
    return cluster


def kill_cluster(cluster):
    for name in cluster.processes:
        cluster.kill_process(name)


def check_original(use_copy):
    """Calls use_copy(copy, savepoint), except in a control, and returns whether the original's state is intact."""
    original = start_cluster(1)
    original.start_worker(1)
    jar = build_jar()
    original.wait_for_workers(1)
    original.submit_ledger(jar, "--rate", 200, "--parallelism", 1, quiet=True)
    original.wait_for_publications(2)
    original.run_command("stop", "ledger", check=True)
    savepoint = original.get_job()["savepoints"][0]
    kill_cluster(original)
    shutil.copytree(get_path("zookeeper-1"), get_path("zookeeper-2"))
    shutil.copytree(get_path("output-ledger"), get_path("output-copy"))

    if not IS_CONTROL:
        copy = start_cluster(2)
        copy.start_worker(2)
        use_copy(copy, savepoint)
        kill_cluster(copy)

    inspect_code = start_cluster(1).run_command("state", "inspect", "ledger")[0]
    print(f"expected: the original's state is intact; actual: exit code inspect={inspect_code}")
    return inspect_code == 0
