"""Known bug N124: reads time out on the only good replica, if its disk has a latency of two
seconds.

Promises: R2 (a read succeeds if each block is intact on some replica), I11.

Trigger: each read of one disk takes two seconds, one at a time. The other two replicas of ten
chunks of 16 MiB are deleted, so the masters verify and copy from that disk. One client reads 1 MiB
at a time, with the default timeout, until a read fails or for 170 s. `control` deletes nothing.

Cause (inferred from the error): the background reads of the disk accumulate, and a stalled disk
refuses client reads.
"""

import itertools
import subprocess
import time

from known_harness import IS_CONTROL, MIB, log_message, run_reproduction, wait_until

LATENCY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
#define WRAP(name) long wrap_##name(long, long, long, long, long, long) __asm__(#name); \
  long wrap_##name(long a, long b, long c, long d, long e, long f) { \
    if (access(getenv("LATENCY_FILE"), F_OK) == 0) { \
      pthread_mutex_lock(&mutex); sleep(2); pthread_mutex_unlock(&mutex); } \
    return ((long (*)(long, long, long, long, long, long))dlsym(RTLD_NEXT, #name)) \
      (a, b, c, d, e, f); }
WRAP(pread) WRAP(pread64) WRAP(preadv) WRAP(preadv64) WRAP(preadv2) WRAP(preadv64v2)
"""


def check_reads(deployment):
    library, latency_path = deployment.directory / "latency.so", deployment.directory / "is_slow"
    subprocess.run(
        ["gcc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"],
        input=LATENCY_SOURCE.encode(),
        check=True,
    )
    deployment.command_prefixes["127.0.1.1"] = [
        "env",
        f"LD_PRELOAD={library}",
        f"LATENCY_FILE={latency_path}",
    ]
    deployment.start_cluster(3, chunk__size="16MiB")
    contents = deployment.write_files("/data", 10, 16 * MIB)
    wait_until(lambda: deployment.get_status()["chunks"]["open"] == 0)
    for paths in [] if IS_CONTROL else deployment.list_replica_files(deployment.hosts[1:]).values():
        for path in paths:
            path.unlink()
    latency_path.touch()
    for host in deployment.hosts[1:]:
        deployment.stop_node(host)
        deployment.start_node(host)
    deadline = time.monotonic() + 170
    for path in itertools.islice(itertools.cycle(contents), 60):
        start_time = time.monotonic()
        if start_time > deadline:
            break
        result = deployment.try_command("cat", path, "--length", MIB)
        log_message(
            f"{path} exit_status={result.returncode} seconds={time.monotonic() - start_time:.1f} "
            f"{result.stderr.decode().strip()}"
        )
        if result.stdout != contents[path][:MIB]:
            return "a read of an intact replica failed after a minute"


run_reproduction(check_reads)
