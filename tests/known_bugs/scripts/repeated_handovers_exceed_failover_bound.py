"""After a few handovers within an hour, a leader that no client reaches stays for over 15 s.

The only client is cut off from the current leader of three masters until its `mkdir` has
succeeded, up to twelve times. `control` does so once.
"""

import time

from shaped_lab import IS_CONTROL, IdleMeter, Lab, run_reproduction

MAX_FAILOVER_SECONDS = 15
PARTITION_COUNT = 1 if IS_CONTROL else 12


def check_promise(directory):
    lab = Lab(directory, rack_count=3, host_count=1, master_count=3)
    lab.start_cluster()
    idle_meter, failovers = IdleMeter(), []
    while len(failovers) < PARTITION_COUNT:
        leader = lab.get_status()["leader"]
        lab.partition_hosts(["c1"], [leader])
        start_time = time.monotonic()
        lab.try_command("mkdir", f"/directory{len(failovers)}")
        failovers.append((leader, round(time.monotonic() - start_time, 1)))
        lab.remove_rules()
        if failovers[-1][1] > MAX_FAILOVER_SECONDS:
            break
        time.sleep(4)
    return (
        failovers[-1][1] <= MAX_FAILOVER_SECONDS,
        f"(leader, refusal seconds)={failovers} {idle_meter.format_idle()}",
    )


run_reproduction(check_promise)
