"""Additions to mirror_harness for teams, keys and recoveries."""

import datetime
import time

from mirror_harness import Site


def add_team(site, name):
    site.run_command("team", "add", name, "--client-config", site.directory / f"{name}.toml")


def create_key(site, team, name, *options):
    """Returns a Site whose commands use a new key of `team`."""
    client = Site(site.directory)
    client.config = site.directory / f"key-{name}.toml"
    site.run_command("team", "key", "create", team, *options, "--client-config", client.config)
    return client


def get_separated_time():
    """Returns an RFC 3339 time that is 0.5 s away from every earlier and later change."""
    time.sleep(0.5)
    text = datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds")
    time.sleep(0.5)
    return text
