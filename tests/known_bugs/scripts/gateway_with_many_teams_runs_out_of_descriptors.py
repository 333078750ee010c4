"""One gateway with a limit of 2,048 descriptors serves 125 teams, one request at a time.

Ten further connections must then be served. The control sends the same requests with one key.
"""

import os
import resource
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import BotoCoreError, ClientError

from connectors_harness import (
    IS_CONTROL,
    create_s3_client,
    run_rackfs,
    run_scenario,
    start_cluster,
    start_gateway,
)

TEAM_COUNT = 125
DESCRIPTOR_LIMIT = 2048
OBJECT_COUNT = 30
REQUEST_COUNT = 3750
NEW_CLIENT_COUNT = 10


def count_descriptors(process):
    return len(os.listdir(f"/proc/{process.pid}/fd"))


def try_reading(client, key="0"):
    """Returns the error, or None."""
    try:
        client.get_object(Bucket="shared", Key=key)["Body"].read()
    except (BotoCoreError, ClientError) as error:
        return error
    return None


def count_failed_requests(directory):
    with start_cluster(directory / "cluster", racks=5, chunkservers_per_rack=6):
        run_rackfs("team", "add", "shared", "--client-config", directory / "shared.toml")
        for index in range(OBJECT_COUNT):
            run_rackfs("put", "-", f"/shared/{index}", input=os.urandom(1000 + index % 2 * 10**6))
        teams = [f"team{index}" for index in range(1 if IS_CONTROL else TEAM_COUNT)]
        for team in teams:
            run_rackfs("team", "add", team, "--client-config", directory / team)
            run_rackfs("team", "grant", "shared", team, "read")
        with start_gateway(9000, "--timeout", "5s") as gateway:
            resource.prlimit(gateway.pid, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT,) * 2)
            clients = [create_s3_client(9000, directory / team, read_timeout=15) for team in teams]
            for index in range(REQUEST_COUNT):
                error = try_reading(
                    clients[index // OBJECT_COUNT % len(clients)], str(index % OBJECT_COUNT)
                )
                if error:
                    print(error)
                    break
            print(f"request_count={index + 1} descriptor_count={count_descriptors(gateway)}")
            new_clients = [
                create_s3_client(9000, directory / teams[0], read_timeout=20)
                for _ in range(NEW_CLIENT_COUNT)
            ]
            with ThreadPoolExecutor(NEW_CLIENT_COUNT) as executor:
                errors = [error for error in executor.map(try_reading, new_clients) if error]
            print(*errors[:1])
    return len(errors)


run_scenario(count_failed_requests, "failed requests")
