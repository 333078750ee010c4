"""An abandoned PUT that found its key absent creates it after the key was put and deleted again.

"""

import signal
import time

from s3_harness import IS_CONTROL, Gateway, run_reproduction


def check_promise(cluster):
    cluster.start_nodes()
    config, gateway = cluster.add_team("team"), Gateway(cluster)
    cluster.signal_nodes(signal.SIGSTOP, role="chunkserver")
    connection = gateway.start_request(config, "PUT", "/team/key", content_length=3)
    connection.send(b"old")
    time.sleep(0.5)
    connection.close()
    assert gateway.send_request(config, "PUT", "/team/key", body=b"")[0] == 200
    if not IS_CONTROL:
        assert gateway.send_request(config, "DELETE", "/team/key")[0] == 204
    cluster.signal_nodes(signal.SIGCONT, role="chunkserver")
    time.sleep(4)
    content = cluster.run_command("cat", "/team/key", check=False).stdout
    return content == b"old", f"the key has the content {content}"


run_reproduction(check_promise)
