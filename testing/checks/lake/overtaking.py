"""Judges a burst of transactions and lone writes, by running what was sent on plain rows."""

import itertools
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any

import pyarrow as pa

from ..record import now
from .deliveries import Row, Versions
from .history import Highest

Step = tuple[str, int]  # append, put, remove or bump; and a key
BUMP = "count one"  # of `STATEMENTS`
Batch = tuple[int, int, list[Row]]  # after, through, and the changes
BUMPED_KEY = 5
# Words of the refusals that P5 and P8 allow to a reader that may not write and reaches no relay.
LEFT_OPEN, CANNOT_CLOSE = "stopped before it had a version", "reaches no relay that will do it"


@dataclass
class Write:
    steps: dict[str, Step]
    since: int | None = None
    began: float = field(default_factory=now)
    ended: float = 0
    is_saved: bool = False
    told: dict[str, int] = field(default_factory=dict)  # no versions, if only `resolve` answered
    has_conflicted: bool = False


@dataclass
class Refusal:
    """An `UnavailableError`."""

    message: str
    read_only: bool
    is_of_a_time: bool = False


@dataclass
class Read:
    asked: str | int | datetime  # "latest", a version or a time
    began: float
    ended: float
    versions: dict[str, int]
    rows: dict[str, pa.Table] = field(default_factory=dict, repr=False)


@dataclass
class Burst:
    """What was sent and given. `tags` and `times` are each table's history, from version 0."""

    writes: dict[int, Write] = field(default_factory=dict)
    reads: list[Read] = field(default_factory=list)
    subscriptions: list[tuple[str, bool, list[Batch]]] = field(default_factory=list)
    tags: dict[str, list[int]] = field(default_factory=dict)
    times: dict[str, list[datetime]] = field(default_factory=dict)
    refusals: list[Refusal] = field(default_factory=list)
    has_faults: bool = False

    def places(self) -> dict[int, dict[str, int]]:
        """The versions that each write has in the histories."""
        found: dict[int, dict[str, int]] = {tag: {} for tag in self.writes}
        for name, tags in self.tags.items():
            for version, tag in enumerate(tags):
                if tag:
                    found[tag][name] = version
        return found

    def figures(self) -> Counter[str]:
        counts = Counter({"reads": len(self.reads)})
        for write in self.writes.values():
            kind = "transactions" if len(write.steps) > 1 else "lone writes"
            counts[f"{kind} {'saved' if write.is_saved else 'refused'}"] += 1
        counts["reads of rows"] = sum(len(read.rows) for read in self.reads)
        counts["batches given"] = sum(len(batches) for *_, batches in self.subscriptions)
        counts.update(f"unavailable: {it.message[:40]}" for it in self.refusals)
        return counts

    def overtakings(self, logged: list[int]) -> int:
        """How many lone writes follow a part in one table's log, and have a version before it."""
        places, count, highest = self.places(), 0, Counter[str]()
        for tag in reversed(dict.fromkeys(reversed(logged))):  # the last attempt of each
            for name, version in places[tag].items():
                if len(places[tag]) > 1:
                    highest[name] = max(highest[name], version)
                else:
                    count += version < highest[name]
        return count

    def faults(self) -> Iterator[str]:
        places = self.places()
        if faults := list(self._missaved(places)):
            return iter(faults)
        wrong = itertools.chain(self._stale(places), self._miscut(places), self._misread())
        return itertools.chain(wrong, self._false_conflicts(), self._false_refusals())

    def _false_conflicts(self) -> Iterator[str]:
        for tag, write in self.writes.items():
            for name, (_, key) in write.steps.items() if write.has_conflicted else []:
                unseen = [self.writes[it] for it in self.tags[name][(write.since or 0) + 1 :] if it]
                steps = [it.steps[name] for it in unseen if it.began < write.ended]
                if key not in [BUMPED_KEY if kind == "bump" else it for kind, it in steps]:
                    yield f"{tag} conflicted, though nobody had changed its key: {write}"

    def _false_refusals(self) -> Iterator[str]:
        for it in self.refusals:
            if CANNOT_CLOSE in it.message:
                is_allowed = it.read_only and it.is_of_a_time
            else:
                is_allowed = LEFT_OPEN not in it.message
            if not (is_allowed and self.has_faults):
                yield f"no promise allows {it}"

    def _missaved(self, places: dict[int, dict[str, int]]) -> Iterator[str]:
        for name, tags in self.tags.items():
            if twice := [tag for tag, count in Counter(tags).items() if tag and count > 1]:
                yield f"{name} has {twice} twice"
            if self.times[name] != sorted(self.times[name]):
                yield f"the times of {name} go back"
            for read in self.reads:
                if read.versions.get(name, 0) >= len(tags):
                    yield f"{name} has lost a version, and ends at {len(tags) - 1}: {read}"
        for tag, write in self.writes.items():
            place = places[tag]
            if {*place} != ({*write.steps} if write.is_saved else set()):
                yield f"{tag} is at {place}: {write}"
            elif write.told not in ({}, place):
                yield f"{tag} was told other versions than {place}: {write}"
            elif len({self.times[name][version] for name, version in place.items()}) > 1:
                yield f"the parts of {tag} differ in their times"
            elif write.since is not None:
                for name, version in place.items():
                    missed = filter(None, self.tags[name][write.since + 1 : version])
                    if any(self.writes[it].steps[name] == write.steps[name] for it in missed):
                        yield f"{tag} at {place} missed an upsert of its key: {write}"
        for one, other in itertools.combinations(self.tags.values(), 2):
            both = {*one} & {*other} - {0}
            if [it for it in one if it in both] != [it for it in other if it in both]:
                yield "two tables disagree on the order of their transactions"

    def _stale(self, places: dict[int, dict[str, int]]) -> Iterator[str]:
        """A transaction is known in all its tables once it is acknowledged, or read in one."""
        known = [(write.ended, places[tag]) for tag, write in self.writes.items()]
        for read in self.reads:
            known.append((read.ended, read.versions))
            for name, version in read.versions.items():
                lately = filter(None, self.tags[name][max(0, version - 20) : version + 1])
                known += [(read.ended, places[tag]) for tag in lately]
        for name in self.tags:
            highest = Highest([(at, it[name]) for at, it in known if name in it])
            for read in self.reads:
                due = highest.before(read.began)
                if read.asked == "latest" and read.versions.get(name, due) < due:
                    yield f"{name} was known to be at {due}: {read}"
            for tag, write in self.writes.items():
                if name in places[tag] and places[tag][name] <= highest.before(write.began):
                    yield f"{tag} at {places[tag]} went ahead of a known commit: {write}"

    def _miscut(self, places: dict[int, dict[str, int]]) -> Iterator[str]:
        for read in self.reads:
            for name, version in read.versions.items():
                if isinstance(read.asked, datetime):
                    due = sum(time <= read.asked for time in self.times[name]) - 1
                else:
                    due = read.asked if isinstance(read.asked, int) else version
                if version != due:
                    yield f"{name} should have been read at {due}: {read}"
            for tag, place in places.items() if len(read.versions) > 1 else []:
                if len({version <= read.versions[name] for name, version in place.items()}) > 1:
                    yield f"it has only a part of {tag} at {place}: {read}"

    def _misread(self) -> Iterator[str]:
        for name in self.tags:
            versions = Versions(self._steps(name))
            for read in self.reads:
                if name in read.rows:
                    yield from versions.misread(read.versions[name], read.rows[name])
            for _, old_rows, batches in (it for it in self.subscriptions if it[0] == name):
                reached = 0
                for after, through, rows in batches:
                    if after != reached:
                        yield f"a subscriber of {name} went on from {after}, not from {reached}"
                    yield from versions.misgiven(after, through, rows, old_rows)
                    reached = through
                if any(self.tags[name][reached + 1 :]):
                    yield f"a subscriber of {name} got no further than {reached}"

    def _steps(self, name: str) -> dict[int, Any]:
        steps: dict[int, Any] = dict.fromkeys(range(len(self.tags[name])))
        for version, tag in enumerate(self.tags[name]):
            match self.writes[tag].steps[name] if tag else None:
                case ("append" | "put", key):
                    steps[version] = ["put", [{"id": key, "tag": tag, "n": 0, "lane": 0}]]
                case ("remove", key):
                    steps[version] = ["remove", [key]]
                case ("bump", _):
                    steps[version] = [BUMP]
        return steps
