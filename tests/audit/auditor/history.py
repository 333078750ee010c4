"""The record: one file of JSON lines per process, with times of the machine's monotonic clock.

Every event has a `type`. An event of type "operation" has `kind`, `path`, `workload`, `interface`,
`start`, `end` and one of these values of `outcome`:

  ok                          acknowledged
  not_found, exists, denied   a definite answer, without effect
  refused                     documented as retryable and without effect
  unknown                     a documented error that permits an effect, also a later one
  undocumented                any other error
  hang                        no answer
"""

import json
import time

INDEFINITE_OUTCOMES = ("unknown", "undocumented", "hang")


class HistoryWriter:
    def __init__(self, output_directory, name):
        self._path = output_directory / f"{name}.jsonl"

    def write_event(self, event_type, **fields):
        event = {"type": event_type, "end": time.monotonic(), **fields}
        with self._path.open("a") as file:
            file.write(json.dumps(event) + "\n")
        return event


def load_events(output_directory):
    events = [
        json.loads(line)
        for path in output_directory.glob("*.jsonl")
        for line in path.read_text().splitlines()
    ]
    return sorted(events, key=lambda event: event["end"])


def select_events(events, event_type="operation", **fields):
    """Returns the events whose fields have the given values. A tuple permits any of its items."""
    permitted = {
        key: value if isinstance(value, tuple) else (value,)
        for key, value in {"type": event_type, **fields}.items()
    }
    return [
        event for event in events
        if all(event.get(key) in values for key, values in permitted.items())
    ]


def group_events(events, key):
    groups = {}
    for event in events:
        groups.setdefault(event[key], []).append(event)
    return groups
