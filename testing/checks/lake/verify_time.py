"""The checkers of order and of time. They go by the record's clock, which no fault moves."""

import math
from collections import defaultdict
from itertools import groupby, pairwise

from .history import Highest

# Seconds by which committers' clocks may differ: if all keep time, and if one is wrong.
CLOSE, APART = 0.05, 4.0
SHUT_SECONDS, SHUT_WRITES = 30, 10


class _Party:
    """What a process or everyone had committed or read when each write was sent."""

    def __init__(self, seen, sent):
        self._seen = {table: Highest(pairs) for table, pairs in seen.items()}
        self._sent = {table: Highest(pairs) for table, pairs in sent.items()}

    def lacking(self, cut, gap):
        """The versions that a cut must have, for the sake of the latest write that it has."""
        sent = max((self._sent[t].before(cut[t] + 1) for t in cut if t in self._sent), default=-1)
        for table in cut.keys() & self._seen.keys():
            if cut[table] < (needed := self._seen[table].before(sent - gap)):
                yield f"{table} {needed} was known before a write was sent at {sent}"


def _parties(history):
    """By process. None stands for everyone."""

    def parties_to(event):
        return {None, event.get("by")}

    seen, sent = (defaultdict(lambda: defaultdict(list)) for _ in range(2))
    known = [
        (attempt["reply"], table, commit["version"]) for attempt, table, commit in history.acks
    ]
    for event, table, version in [*known, *history.sightings()]:
        for party in parties_to(event):
            seen[party][table].append((event["at"], version))
    for write in history.writes.values():
        first = write.attempts[0]
        # The catalog's server commits for an engine, and any copy of a batch may be the one saved.
        own = len(write.attempts) == 1 and first.get("face") != "iceberg"
        for table, versions in write.versions.items():
            for party in parties_to(first) if own else [None]:
                sent[party][table].append((min(versions), first["at"]))
    return {party: _Party(seen[party], sent[party]) for party in sent}


def ordered(history):
    """A snapshot that holds a commit holds all that was committed or read before it was sent."""
    parties = _parties(history)
    bound = (APART if history.clocks_were_wrong() else CLOSE) + history.clock_error
    snapshots = [event for event in history.events["snapshot"] if len(event["versions"]) > 1]
    for snapshot in snapshots:
        for name, party in parties.items():
            for lack in party.lacking(snapshot["versions"], 0 if name else bound):
                yield f"to {name or 'someone'}, {lack}: {snapshot}"
    serial = [event for event in snapshots if event["how"] == "serializable"]
    serial.sort(key=lambda event: (sorted(event["versions"]), sum(event["versions"].values())))
    for _, alike in groupby(serial, lambda event: sorted(event["versions"])):
        for one, other in pairwise(alike):
            if any(
                other["versions"][table] < version for table, version in one["versions"].items()
            ):
                yield f"two serializable readers disagree on the order of writes: {one}, {other}"


def repeatable(history):
    """A version, a pin or a past time gives the same rows, whatever is renamed or dropped."""
    for event in history.events["reread"]:
        if event["found"] != event["expected"]:
            yield str(event)


def _span_ran_out(history, changes, span, since, at):
    """Whether at some moment the thing was older than a span that may then have been in force."""
    values = [change for change in changes if span in change["spans"]]
    for change, following in zip(values, [*values[1:], {"at": math.inf}], strict=False):
        end = min(at, following["at"])
        in_force = change["began"] <= at and since < end
        if in_force and since + change["spans"][span] <= end + history.slack:
            return True
    return False


def unexpired(history):
    """Nothing expires early, by true time and by the retention and grace that are in force."""
    changes = defaultdict(list)
    for event in history.events["spans"]:
        changes[event["table"]].append(event)
    for event in history.events["sought"]:
        span = changes[event["table"]], event["span"], event["since"], event["at"]
        gone_fairly = event["found"] is None and _span_ran_out(history, *span)
        if event["found"] != event["expected"] and not gone_fairly:
            yield str(event)
    cut_short = (e for e in history.events["history"] if e["oldest"] > e["wanted"])
    gone = [(e, e["oldest"] - 1) for e in cut_short]
    expired = (e for e in history.events["failed"] if e["error"] == "ExpiredError")
    for event, version in gone + [(e, e["asked"]) for e in expired if "asked" in e]:
        replaced = history.not_before(event["table"], version + 1)
        if replaced + history.tables[event["table"]]["retention"] > event["at"] + history.slack:
            yield f"version {version} was the latest until {replaced} at least: {event}"


def dated(history):
    """Each version's time lies between the sending of a commit up to it, and its first sight."""
    for table, entries in history.entries.items():
        for version, entry in entries.items():
            if entry["time"] > entry["at"] + history.slack:
                yield f"dated {entry['time'] - entry['at']:.0f} s after it was seen: {entry}"
            elif entry["time"] < (sent := history.not_before(table, version)) - history.slack:
                yield f"dated {sent - entry['time']:.0f} s before it can have been saved: {entry}"


def writable(history):
    """No table goes on refusing appends once the faults are over."""
    appends = defaultdict(list)
    for attempt in history.attempts:
        [(table, [step, *_]), *others] = attempt["steps"].items()
        if step[0] == "append" and not (others or attempt["token"] or attempt.get("doomed")):
            appends[table].append(attempt)
    for table, attempts in appends.items():
        attempts.sort(key=lambda attempt: attempt["at"])
        for saved, run in groupby(attempts, lambda a: bool(history.writes[a["tag"]].versions)):
            run = list(run)
            calm = history.waits.calm(run[0]["at"], run[-1]["at"])
            if not saved and len(run) >= SHUT_WRITES and calm > SHUT_SECONDS:
                yield f"{table} took none of {len(run)} appends in {calm:.0f} s: {run[-1]['reply']}"
