"""Runs LedgerJob with state that is only in S3, as after a restore with an empty disk."""
from harness import *

PUBLICATION_COUNT, TIMEOUT_SECONDS = 4, 15


def check_publications_during_burst(environment, faults):
    """Sends a burst of records for evicted keys, and returns whether checkpoints continue after the call of each of faults."""
    cluster = Cluster(f"s3://{BUCKET}/weir", environment=environment)
    cluster.start_coordinator(1), cluster.start_worker(1, state_memory="8m", disk_cache="1k")
    jar = build_jar()
    cluster.wait_for_workers(1)
    cluster.submit_ledger(jar, "--keys", 5000, "--padding", 1000, "--omit-history", "--rate", 1, "--parallelism", 1,
                          "--burst-file", get_path("burst"), quiet=True)
    wait_until(lambda: cluster.get_job()["consumed_offset_count"] >= 20000, 90, "the job has not written all keys")
    cluster.wait_for_publications(2)
    for start_fault in faults:
        if not IS_CONTROL:
            start_fault()
        open(get_path("burst"), "w").close()
        print_event("burst: " + cluster.describe_job())
        has_published = cluster.wait_for_publications(PUBLICATION_COUNT, timeout=TIMEOUT_SECONDS, required=False)
        print_event(f"expected: {PUBLICATION_COUNT} checkpoints of 500 ms within {TIMEOUT_SECONDS} s; actual: {cluster.describe_job()}")
        if not has_published:
            return False
    return True
