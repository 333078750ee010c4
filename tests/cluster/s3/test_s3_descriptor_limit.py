"""The gateway with more keys than its descriptors allow to keep connected."""

import resource

from s3_gateway import Gateway

DESCRIPTOR_LIMIT = 256
TEAM_COUNT = 40


def test_many_keys_do_not_exhaust_the_descriptors(shared_cluster, add_team):
    with Gateway(shared_cluster) as gateway:
        resource.prlimit(gateway.process.pid, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT,) * 2)
        teams = [add_team() for _ in range(TEAM_COUNT)]
        for name, caller in teams:
            s3 = gateway.create_client(caller)
            s3.put_object(Bucket=name, Key="key", Body=name.encode())
            s3.close()
        for name, caller in teams:
            s3 = gateway.create_client(caller)
            assert s3.get_object(Bucket=name, Key="key")["Body"].read() == name.encode()
            s3.close()
