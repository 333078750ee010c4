"""The dashboard in headless Chromium. Screenshots go to $RACKFS_SCREENSHOT_DIRECTORY, if set."""

import functools
import http.server
import json
import os
import shutil
import threading

import pytest

from local_cluster import MIB, REPOSITORY, generate_bytes, wait_until
from monitoring import get_metrics, send_request

pytestmark = pytest.mark.browser

MARKUP = '<img src="x" onerror="document.title=1">'


class Page:
    def __init__(self, driver):
        self.driver = driver

    def open_dashboard(self, cluster, master):
        key = cluster.get_config()
        self.driver.get(f"http://{key['access_key']}:{key['secret_key']}@{master.http_address}/")

    def get_texts(self, selector):
        return self.driver.execute_script(
            "return [...document.querySelectorAll(arguments[0])].map((e) => e.textContent)",
            selector)

    def wait_for_text(self, selector, expected_text):
        wait_until(lambda: expected_text in " ".join(self.get_texts(selector)), 120)

    def save_screenshot(self, name):
        if directory := os.environ.get("RACKFS_SCREENSHOT_DIRECTORY"):
            self.driver.save_screenshot(f"{directory}/{name}.png")

    def get_console_errors(self):
        """Returns script errors and violations of the Content-Security-Policy."""
        return [entry for entry in self.driver.get_log("browser") if entry["source"] != "network"]


@pytest.fixture
def page():
    # The other targets collect this module without Selenium installed.
    from selenium import webdriver
    from selenium.webdriver.chrome.service import Service

    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ("headless", "disable-gpu", "disable-quic", "no-first-run", "disable-sync",
                 "disable-background-networking", "disable-component-update", "no-proxy-server",
                 "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"):
        options.add_argument(f"--{flag}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
            "width": 1280, "height": 720, "deviceScaleFactor": 1, "mobile": False})
        yield Page(driver)


def test_dashboard_follows_rack_loss_repair_and_quorum_loss(cluster, page):
    cluster.start_nodes("--chunk-size=1MiB", settings={
        "liveness.dead_timeout": "2s", "network.host_bandwidth": "8MB/s"})
    cluster.write_file("/file", generate_bytes(128 * MIB))
    leader = cluster.get_leader()
    follower = next(node for node in cluster.get_nodes(role="master") if node != leader)
    page.open_dashboard(cluster, follower)
    page.wait_for_text("#headline", "every chunk is in three racks")
    page.wait_for_text("#details", "without parity")
    wait_until(lambda: len(page.get_texts(".rack.live")) == 5)
    page.driver.find_element("css selector", f'.rack[title^="{leader.rack}:"]').click()

    # The page polls, so it can miss a repair at the full rate, which takes a few seconds.
    cluster.run_command("background", "--set", "repair=5%")
    cluster.signal_nodes(rack=leader.rack)

    page.wait_for_text("#headline", "degraded")
    page.wait_for_text(".rack.down", leader.rack)
    page.wait_for_text("#rack-description", "2 dead")
    page.wait_for_text("#warnings", "2 dead chunkservers: chunkserver")
    wait_until(lambda: page.get_texts("#traffic .legend .orange") != ["repair 0 B/s"])
    page.save_screenshot("rack_loss")
    cluster.run_command("background", "--set", "repair=100%")
    page.wait_for_text("#headline", "every chunk is in three racks")
    metrics = get_metrics(cluster.get_leader().http_address)
    assert metrics['rackfs_cluster_chunkservers{state="dead"}'] == 2
    page.open_dashboard(cluster, follower)
    page.wait_for_text("#redundancy .legend", "total 0")
    path = page.driver.execute_script(
        "return document.querySelector('#redundancy path.orange').getBBox()")
    assert path["height"] > 0, "a new page must show the history"
    page.save_screenshot("repaired")

    for master in cluster.get_nodes(role="master"):
        if master.name != follower.name:
            cluster.signal_nodes(name=master.name)

    page.wait_for_text("#safety", "does not reach a majority")
    page.save_screenshot("no_quorum")
    assert page.get_console_errors() == []


def test_dashboard_follows_cold_data_through_a_zone_outage(cluster, page):
    cluster.start_nodes("--racks=15", "--chunkservers-per-rack=2", "--zones=5", "--chunk-size=1MiB",
                        settings={"gc.deletion_delay": "1s", "liveness.dead_timeout": "5s"})
    cluster.run_command("mkdir", "/cold")
    cluster.write_file("/cold/file", generate_bytes(12 * MIB))
    cluster.run_command("storage-class", "/cold", "cold")
    cluster.run_command("wait-healthy", "--encoded", "--for=0s", "--timeout=3m")
    cluster.run_command("background", "--set", "repair=0%")
    master = cluster.get_nodes(role="master")[0]
    page.open_dashboard(cluster, master)
    page.wait_for_text("#safety.live", "in a complete cold stripe")

    # The selection outlasts an update of the page.
    page.driver.execute_script(
        "getSelection().selectAllChildren(document.querySelector('#details dt'))")
    update_time = page.get_texts("#update-time")
    wait_until(lambda: page.get_texts("#update-time") != update_time)
    assert page.driver.execute_script("return getSelection().toString()") == "Masters"

    names = {extent["replicas"][0]["server"]
             for extent in cluster.get_report("locate", "/cold/file")}
    holders = [node for node in cluster.get_nodes() if node.name in names]
    victim = next(node for node in holders if node.zone != master.zone)
    cluster.signal_nodes(name=victim.name)
    page.wait_for_text("#safety.suspect", "safe but degraded")
    page.wait_for_text("#details", "PAUSED by the background policy; 1MiB remaining")

    cluster.signal_nodes(role="chunkserver", zone=victim.zone)
    page.wait_for_text("#warnings", f"Zones that are down: {victim.zone}.")
    for node in [node for node in holders if node.zone != victim.zone][:7]:
        cluster.signal_nodes(name=node.name)
    page.wait_for_text("#safety.down", "DATA IS UNAVAILABLE")
    page.wait_for_text("#warnings", victim.zone)
    assert page.get_console_errors() == []


def build_large_report(report):
    """Changes `report` into that of 400 racks, with one hour of history and markup in its text."""
    racks = [{"name": f"rack{index}", "chunkservers": {"live": 30, "suspect": 0, "dead": 0},
              "capacity_bytes": 1 << 50, "available_bytes": 1 << 48} for index in range(400)]
    racks[137].update(chunkservers={"live": 0, "suspect": 0, "dead": 30}, capacity_bytes=0)
    racks[21]["faulty_disks"] = 1
    racks[20]["chunkservers"].update(live=28, dead=2)
    racks[399].update(name=MARKUP, chunkservers={"live": 29, "suspect": 1, "dead": 0})
    report["status"].update(racks=racks, warnings=[MARKUP])
    report["status"]["details"].append(["Busiest teams", MARKUP])
    sample = report["samples"][-1]
    report["samples"] = [
        {**sample, "unix_ms": sample["unix_ms"] + 2000 * index, "client_write": 4e11,
         "client_read": 2e11 + index % 90 * 1e9, "repair": 1e11 * (index > 900),
         "under_replicated": (2400 - index) * 900 * (index > 900),
         "scrub_age_seconds": 9e5 + 2 * index} for index in range(1800)]
    return report


def test_dashboard_shows_400_racks_and_keeps_markup_as_text(shared_cluster, page, tmp_path):
    get_report = functools.partial(send_request, shared_cluster.get_leader().http_address,
                                   "/status.json", shared_cluster.get_config())
    wait_until(lambda: get_report().status == 200)
    site = shutil.copytree(REPOSITORY / "src/monitoring/assets", tmp_path / "site")
    (site / "status.json").write_text(json.dumps(build_large_report(json.loads(get_report().text))))
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=site)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        page.driver.get(f"http://127.0.0.1:{server.server_port}/")
        page.wait_for_text("#rack-faults", "rack137: 0 live, 0 suspect, 30 dead")
        page.save_screenshot("400_racks")

        cells = page.driver.find_elements("css selector", ".rack")
        assert len(cells) == 400
        assert cells[-1].rect["width"] >= 16 and cells[-1].rect["y"] < 500
        assert len(page.get_texts("#rack-faults li")) == 4
        page.wait_for_text("#rack-faults", "rack21: 30 live, 0 suspect, 0 dead; faulty disks: 1")
        for selector in ("#warnings", "#details", "#rack-faults"):
            assert MARKUP in page.get_texts(selector)[0]
        assert page.get_texts("img") == []
        cells[-1].click()
        page.wait_for_text("#rack-description", "rack398: 30 live")
        assert page.get_console_errors() == []
        server.shutdown()
