"""A client that reaches four of five masters is refused while another reaches the leader.

Client c1 is cut off from the leader only. Client c2 runs `rackfs status` once a second, as a health
check would. `control` has the same partition without c2.
"""

import subprocess
import time

from shaped_lab import IS_CONTROL, IdleMeter, Lab, run_reproduction

MAX_FAILOVER_SECONDS = 15


def check_promise(directory):
    lab = Lab(directory, rack_count=5, host_count=1)
    lab.start_cluster()
    leader = lab.get_status()["leader"]
    lab.partition_hosts(["c1"], [leader])
    idle_meter, start_time = IdleMeter(), time.monotonic()
    mutation = lab.start_command("mkdir", "/directory", "--timeout=45s", stderr=subprocess.PIPE)
    while mutation.poll() is None:
        if not IS_CONTROL:
            lab.get_status(host="c2")
        time.sleep(1)
    seconds = time.monotonic() - start_time
    print(mutation.stderr.read().decode(), end="")
    return (
        mutation.returncode == 0 and seconds <= MAX_FAILOVER_SECONDS,
        (
            f"exit_status={mutation.returncode} after {seconds:.0f} s, leader {leader} -> "
            f"{lab.get_status(host='c2')['leader']} {idle_meter.format_idle()}"
        ),
    )


run_reproduction(check_promise)
