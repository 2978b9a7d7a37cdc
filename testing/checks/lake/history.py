"""The record, sorted into what the checkers ask about."""

from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import accumulate

# Clients correct their clocks by the store's, which tells the time to the second.
CLOCK_SLACK = 2.0


@dataclass
class Write:
    """One logical write. A named writer may have sent it several times."""

    tag: int
    steps: dict
    attempts: list = field(default_factory=list)
    versions: dict = field(default_factory=lambda: defaultdict(set))

    def outcomes(self):
        return {attempt["reply"]["outcome"] for attempt in self.attempts}

    def rewrites_files(self):
        return self.attempts[0].get("face") == "iceberg" and "saw" in self.attempts[0]

    def __str__(self):
        replies = [(a["via"], a["began"], a["reply"]) for a in self.attempts]
        return f"write {self.tag} {self.steps} at {dict(self.versions)}, sent as {replies}"


class Highest:
    """The highest of some values that was known before a given time."""

    def __init__(self, pairs):
        pairs = sorted(pairs)
        self._times = [time for time, _ in pairs]
        self._highest = [-1, *accumulate((value for _, value in pairs), max)]

    def before(self, time):
        return self._highest[bisect_left(self._times, time)]


class History:
    def __init__(self, events, clock_error):
        self.events = defaultdict(list)
        for event in events:
            self.events[event["event"]].append(event)
        self.clock_error = clock_error
        skew = max((abs(event["seconds"]) for event in self.events["store skew"]), default=0)
        self.slack = CLOCK_SLACK + 2 * skew + clock_error
        self.tables = {event["table"]: event for event in self.events["table"]}
        lasts = [event for event in self.events["snapshot"] if event["how"] == "last"]
        self.last = lasts[-1]["versions"] if lasts else {}
        self.entries = defaultdict(dict)
        for event in self.events["version"]:
            self.entries[event["table"]].setdefault(event["version"], event)
        self.reads = defaultdict(lambda: defaultdict(list))
        for event in self.events["read"]:
            self.reads[event["table"]][event["version"]].append(event)
        self.pinned = {event["pin"]: event["at"] for event in self.events["pinned"]}
        self.pin_ends = {event["pin"]: event["until"] for event in self.events["pinning"]}
        for event in self.events["unpinning"]:
            self.pin_ends[event["pin"]] = min(event["at"], self.pin_ends[event["pin"]])
        self._nameless = {}
        self._pair_attempts()
        self._place_writes()
        self._time_acknowledgements()
        self._time_sendings()

    def _pair_attempts(self):
        # A reply from `resolve` comes later, and replaces the unknown.
        replies = {event["attempt"]: event for event in self.events["reply"]}
        self.writes = {}
        for send in self.events["send"]:
            write = self.writes.setdefault(send["tag"], Write(send["tag"], send["steps"]))
            reply = replies.get(send["attempt"], {"outcome": "unknown", "at": float("inf")})
            write.attempts.append(send | {"reply": reply})
        self.attempts = [attempt for write in self.writes.values() for attempt in write.attempts]
        self.acks = [
            (attempt, table, commit)
            for attempt in self.attempts
            for table, commit in attempt["reply"].get("commits", {}).items()
        ]
        self._receipts = {(table, commit["version"]): commit for _, table, commit in self.acks}

    def _time_acknowledgements(self):
        """A writer that was told "saved" but no version has acknowledged those that hold it."""
        times = defaultdict(list)
        for attempt, table, commit in self.acks:
            times[table].append((attempt["reply"]["at"] + self.clock_error, commit["version"]))
        for attempt in self.attempts:
            if attempt["reply"].get("commits") == {}:
                for table, versions in self.writes[attempt["tag"]].versions.items():
                    times[table].append((attempt["reply"]["at"] + self.clock_error, min(versions)))
        self.acknowledged = {table: Highest(times[table]) for table in self.tables}

    def _time_sendings(self):
        sent = defaultdict(list)
        for write in self.writes.values():
            for table, versions in write.versions.items():
                sent[table].append((min(versions), write.attempts[0]["at"]))
        self._sent = {table: Highest(sent[table]) for table in self.tables}

    def not_before(self, table, version):
        """A true time before which the version cannot have been saved."""
        return self._sent[table].before(version + 1)

    def seconds_held(self):
        """For how long the rig kept the maintainers frozen, because its notes were late."""
        ends = self.events["released"] + self.events["load ended"]
        spells = zip(self.events["held"], ends, strict=False)
        return sum(end["at"] - start["at"] for start, end in spells)

    def clocks_were_wrong(self):
        names = {fault["name"] for fault in self.events["fault"]}
        return any(name.startswith(("skew", "wrong", "leap")) for name in names)

    def shut_out(self, event, began):
        """Whether a fault made the whole bucket refuse the event's process during its call."""
        folder, _, file = event.get("by", "").rpartition("/")
        for spell in self.events["shut out"]:
            own = (
                spell["by"].rpartition("/")[0] == folder and file.rpartition("-")[0] == spell["who"]
            )
            during = began < spell["at"] + self.slack and spell["began"] < event["at"] + self.slack
            if during and (own or spell["who"] is None):
                return True
        return False

    def _place_writes(self):
        """Finds the writes at each version: by what writers were told, and by the rows' tags."""
        self.placed = defaultdict(lambda: defaultdict(set))
        untagged = defaultdict(list)
        for write in self.writes.values():
            for table, [(verb, *details), *_] in write.steps.items():
                if verb in ("drop", "restore"):
                    untagged[table, verb, details[-1]].append(write)
                elif verb == "remove":
                    untagged[table, verb].append(write)
        for attempt, table, commit in self.acks:
            self._place(attempt["tag"], table, commit["version"])
        for table, entries in self.entries.items():
            for version, entry in sorted(entries.items()):
                for tag in self._authors(table, entry, untagged):
                    self._place(tag, table, version)

    def _authors(self, table, entry, untagged):
        if entry["operation"] != "restore":
            # An engine rewrites whole files, so the other rows in them go and come back.
            new = entry.get("only added", [])
            if any(tag in self.writes and self.writes[tag].rewrites_files() for tag in new):
                return new
            gone = [] if entry["added"] else entry["removed"]
            drops = [w.tag for tag in gone for w in untagged[table, "drop", tag]]
            return entry["added"] + drops or self._remover(table, entry, untagged[table, "remove"])
        if self.placed[table][entry["version"]]:
            return []
        # Restores of one version are alike, so any that may have been saved will do.
        alike = untagged[table, "restore", entry["restored"]]
        return [w.tag for w in alike if not w.versions and "unknown" in w.outcomes()][:1]

    def _remover(self, table, entry, removes):
        """A delete by key leaves no tag. If its sender was never told, its keys and time tell."""
        if self.placed[table][entry["version"]] or entry["operation"] in ("compact", "resolve"):
            return []

        def fits(write):
            [[_, low, count]] = write.steps[table]
            within = all(low <= key < low + count for key in entry.get("removed ids", []))
            return within and not write.versions and "unknown" in write.outcomes()

        def distance(write):
            return abs(write.attempts[0]["at"] - entry["time"])

        return [write.tag for write in sorted(filter(fits, removes), key=distance)[:1]]

    def unnoted(self, table, write):
        """Whether the write may be in a version that expired before anyone noted whose it was."""
        if table not in self._nameless:
            versions, placed = range(1, self.last.get(table, 0) + 1), self.placed[table]
            self._nameless[table] = [
                v for v in versions if v not in self.entries[table] and not placed.get(v)
            ]
        after = self.acknowledged[table].before(write.attempts[0]["began"])
        return any(version > after for version in self._nameless[table])

    def _place(self, tag, table, version):
        self.placed[table][version].add(tag)
        if tag in self.writes:
            self.writes[tag].versions[table].add(version)

    def time_of(self, table, version):
        known = self.entries[table].get(version) or self._receipts.get((table, version), {})
        return known.get("time")

    def sightings(self):
        """(event, table, version) for each version that a reader was given."""
        for event in self.events["read"]:
            yield event, event["table"], event["version"]
        for event in self.events["snapshot"]:
            for table, version in event["versions"].items():
                yield event, table, version
