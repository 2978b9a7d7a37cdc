"""The record of a run: each process writes one file, with an event on each line."""

import json
import mmap
import os
import secrets
import select
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

# Children inherit this, so one machine's records share a clock that no skew fault can move.
_BOOT = float(os.environ.setdefault("CHECK_BOOT_TIME", repr(time.time() - time.monotonic())))


_behind = [0.0]


def now():
    return _BOOT + time.monotonic() - _behind[0]


def share_clock(path):
    """Has `now` lag by a number in a file, here and in children, so that all can leap at once."""
    global _behind
    os.environ["CHECK_CLOCK"] = str(path)
    with open(path, "a+b") as file:
        file.truncate(8)
        _behind = memoryview(mmap.mmap(file.fileno(), 8)).cast("d")


def set_behind(seconds):
    _behind[0] = seconds


if "CHECK_CLOCK" in os.environ:
    share_clock(os.environ["CHECK_CLOCK"])


def sleep(seconds):
    """`time.sleep` fails under libfaketime."""
    select.select([], [], [], max(0, seconds))


class Recorder:
    """Writes each event with one system call, so a kill loses none that was noted."""

    def __init__(self, folder, name):
        Path(folder).mkdir(parents=True, exist_ok=True)
        path = Path(folder) / f"{name}-{secrets.token_hex(4)}.jsonl"
        self._file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def note(self, event, **fields):
        line = json.dumps({"event": event, "at": now(), **fields}, separators=(",", ":"))
        os.write(self._file, line.encode() + b"\n")


def load(folders):
    """Every event under the folders, oldest first. A kill may have torn a file's last line.

    Each gets a `by`: the file of the process that noted it, as FOLDER/NAME-RANDOM.
    """
    events = []
    for folder in folders:
        for path in Path(folder).rglob("*.jsonl"):
            with path.open() as lines:
                by = {"by": str(path.with_suffix(""))}
                events += (json.loads(line) | by for line in lines if line.endswith("\n"))
    return sorted(events, key=lambda event: event["at"])


@dataclass
class Report:
    """What a check found. A run passes only if it has neither violations nor doubts."""

    figures: Counter = field(default_factory=Counter)
    violations: list = field(default_factory=list)
    doubts: list = field(default_factory=list)

    def violated(self, checker, evidence):
        self.violations.append((checker, evidence))

    def count_faults(self, events):
        """Takes in what the rig saw: the faults, and processes that died or stuck unprovoked."""
        for event in events:
            if event["event"] == "fault":
                self.figures["faults"] += 1
                self.figures[f"fault: {event['name']}"] += 1
            elif event["event"] == "trouble":
                self.violated(event["checker"], event["evidence"])

    def show(self):
        """Prints the report, with a line of JSON last, and gives the exit code."""
        shown = Counter()
        for checker, evidence in self.violations + [("undecided", why) for why in self.doubts]:
            shown[checker] += 1
            if shown[checker] <= 5:
                print(f"{checker.upper()}: {evidence}")
        figures = dict(sorted(self.figures.items()))
        print(json.dumps({"passed": not shown, "violations": shown, "figures": figures}))
        return 1 if self.violations else 2 if self.doubts else 0
