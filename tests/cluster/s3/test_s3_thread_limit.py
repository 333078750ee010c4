"""The gateway at the limit of its threads."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from local_cluster import BINARY, MIB, CommandLine
from s3_gateway import Gateway, read_response


@pytest.mark.skipif(os.getuid() != 0, reason="needs a user id without other processes")
def test_uploads_at_the_thread_limit_do_not_end_the_gateway(shared_cluster, bucket):
    user_id = 300_000 + os.getpid()
    with tempfile.TemporaryDirectory() as directory:
        config_file = Path(shutil.copy(shared_cluster.config_file, directory))
        for path in (directory, config_file):
            os.chown(path, user_id, user_id)
        user = CommandLine(config_file)
        # The descriptor reaches the binary below directories that the user cannot search.
        user.program = ["sh", "-c", f'exec setpriv --reuid={user_id} /proc/self/fd/3 "$@" 3<"$0"',
                        BINARY]
        with Gateway(user) as gateway:
            target = f"/{bucket}/key"
            connection = gateway.start_request("PUT", target, b"")
            connection.getresponse().read()
            # Only a process of the same user may change the limit without further capabilities.
            set_limit = ["setpriv", f"--reuid={user_id}", "prlimit", f"--pid={gateway.process.pid}"]
            subprocess.run([*set_limit, "--nproc=1:"], check=True)
            try:
                connection.request("PUT", target, bytes(MIB), gateway.sign_headers("PUT", target))
                assert read_response(connection)[0] == 200
            finally:
                subprocess.run([*set_limit, "--nproc=1000:"])
