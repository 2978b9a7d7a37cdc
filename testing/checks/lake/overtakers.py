"""Transactions whose parts a relay keeps open, and lone writes that overtake them."""

import itertools
import random
import re
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from datetime import UTC, datetime
from functools import partial
from typing import Any

import ledgerline as ll
import pyarrow as pa

from ..record import now, sleep
from .actors import Actor
from .client import Client, patiently
from .deliveries import without_nulls
from .gate import gated
from .overtaking import BUMP, Batch, Burst, Read, Refusal, Step, Write
from .rows import LANES
from .scenes import Director
from .statements import STATEMENTS
from .tables import BUSY, HOT, Place

SECONDS = 15
TRANSACTORS, LONERS, READERS = 40, 24, 16
PAUSE = 0.25  # mean seconds between a thread's calls
CATCH_UP_POLLS = 240  # of a second each
AT_ONCE = 16  # segments that are fetched
KINDS = ["append"] * 4 + ["put"] * 4 + ["remove"]
HOT_KEYS = 3, 4, 5, 6  # a bump counts key 5
# In MessagePack: a part's `open_in` or `floats_in`, and a write's label.
OPEN, LABEL = re.compile(rb"\xa7open_in|\xa9floats_in"), re.compile(rb"<(\d{6})>")


def body_of(segment: bytes) -> bytes:
    """Unpacks a segment's frame, as spec/format.md describes it."""
    if segment[9:10] == b"C":
        segment = segment[15 : 15 + int.from_bytes(segment[11:15], "little")]
    return pa.input_stream(pa.py_buffer(segment[11:]), "zstd" if segment[10] else None).read()


def _segments(place: Place, home: str) -> Iterator[bytes]:
    def fetch(position: int) -> bytes | None:
        key = f"{home}/log/{position % 16:x}/{position:020}"
        while (reply := place.s3().request("GET", key))[0] not in (200, 404):
            sleep(1)
        return body_of(reply[2]) if reply[0] == 200 else None

    with ThreadPoolExecutor(AT_ONCE) as pool:
        for first in itertools.count(1, AT_ONCE):
            for body in pool.map(fetch, range(first, first + AT_ONCE)):
                if body is None:
                    return
                yield body


def _take(target: Any, tag: int, step: Step, **more: Any) -> Any:
    kind, key = step
    if kind == "bump":
        where, (column, value) = STATEMENTS[BUMP]
        return target.update({column: value}, where=where, **more)
    if kind == "remove":
        return target.delete(keys={"id": [key]}, **more)
    rows = {"id": [key], "tag": [tag], "n": [0], "lane": [0]}
    return (target.append if kind == "append" else target.upsert)(rows, **more)


def _step(tag: int, kinds: list[str]) -> Step:
    kind = random.choice(kinds)
    return kind, tag if kind == "append" else random.choice(HOT_KEYS)


class Handle:
    def __init__(self, lake: ll.Lake, names: list[str], read_only: bool = False) -> None:
        self.lake, self.read_only = lake, read_only
        self.tables = {name: patiently(partial(lake.table, name)) for name in names}


class Overtaker(Director):
    """A burst counts only if the bucket shows open parts, and writes that went ahead of parts."""

    scene = "open parts"

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._watched, self._homes = gated(self.place, self._note_home), set[str]()

    def _note_home(self, when: str, method: str, path: str) -> None:
        if method == "PUT" and "/tables/" in path and "/log/" in path:
            self._homes.add(path.partition("/log/")[0])

    def play(self) -> tuple[list[str], list[list[str]]] | None:
        tables = dict(self.create(key=["id"]) for _ in range(3))
        has_faults = bool(getattr(self.options, "faults", "the user's own"))
        self._burst, self._over = Burst(has_faults=has_faults), threading.Event()
        self._tags, self._homes = itertools.count(100_000), set()
        self._kinds = KINDS + random.choice([[], ["bump"]])  # their locks slow a burst down
        with ExitStack() as self._handles:
            subscribers = self._run()
            # Any write must get past undecided parts. A last append shows where the log is.
            lake = self._handles.enter_context(Client(self._watched, self.recorder, "direct").lake)
            last = Handle(lake, self.names)
            for name, table in last.tables.items():
                for kinds in self._kinds, ["append"]:
                    while not (write := self._write(last, name, kinds)).is_saved:
                        pass
                for poll, batches in subscribers[name]:
                    self._catch_up(poll, batches, write.steps[name][1])
                patiently(partial(self._scan, {name: table}, "latest"))
                history = patiently(partial(table.history, limit=None))[::-1]
                tags = [int(it.labels.get("tag", "<0>")[1:-1]) for it in history]
                self._burst.tags[name] = tags
                self._burst.times[name] = [it.timestamp for it in history]
                patiently(tables[name].verify)
        counts = self._burst.figures() + self._evidence()
        self.client.note("tally", counts={f"in bursts: {what}": n for what, n in counts.items()})
        faults = list(itertools.islice(self._burst.faults(), 10))
        return (faults, [[]]) if faults or counts["open parts"] * counts["overtakings"] else None

    def _handle(self, via: str = "auto", read_only: bool = False) -> Handle:
        lake = Client(self.place, self.recorder, via, read_only=read_only).lake
        return Handle(self._handles.enter_context(lake), self.names, read_only)

    def _run(self) -> dict[str, list[tuple[Callable[[], bool], list[Batch]]]]:
        """Gives each table's subscribers, as a way to poll once and the batches so far."""
        subscribers: dict[str, list[Any]] = {name: [] for name in self.names}
        relayed = [self._handle() for _ in range(3)]
        loners = [*relayed, self._handle(random.choice(["auto", "auto", "inbox", "direct"]))]
        readers = [self._handle(via, key) for via in ("auto", "direct") for key in (True, False)]
        turns: list[Callable[[], object]] = []
        turns += [lambda: self._transact(random.choice(relayed))] * TRANSACTORS
        turns += [lambda: self._write(random.choice(loners), random.choice(self.names))] * LONERS
        turns += [lambda: self._read(random.choice(readers))] * READERS
        for handle, old_rows in zip(readers[::2], random.sample([True, False], 2), strict=True):
            name = random.choice(self.names)
            subscribe = partial(handle.tables[name].subscribe, after=0, old_rows=old_rows)
            self._burst.subscriptions.append((name, old_rows, batches := []))
            poll = partial(self._poll, handle, patiently(subscribe), batches)
            subscribers[name].append((poll, batches))
            turns.append(partial(self._listen, poll))
        with ThreadPoolExecutor(len(turns)) as pool:
            calls = [pool.submit(self._repeat, turn) for turn in turns]
            sleep(SECONDS)
            self._over.set()
        for call in calls:
            call.result()
        return subscribers

    @contextmanager
    def _noting_refusals(self, handle: Handle, is_of_a_time: bool = False) -> Iterator[None]:
        try:
            yield
        except ll.UnavailableError as error:
            self._burst.refusals.append(Refusal(str(error), handle.read_only, is_of_a_time))

    def _repeat(self, turn: Callable[[], object]) -> None:
        while not self._over.is_set():
            due = now() + random.expovariate(1 / PAUSE)
            turn()
            sleep(due - now())

    def _transact(self, handle: Handle) -> None:
        tag, names = next(self._tags), random.sample(self.names, random.randint(2, 3))
        write = Write({name: _step(tag, KINDS) for name in names})

        def commit() -> dict[str, int]:
            with handle.lake.transaction(labels={"tag": f"<{tag}>"}) as tx:
                for name, step in write.steps.items():
                    _take(tx.table(handle.tables[name]), tag, step)
            return tx.versions

        self._send(handle, tag, write, commit)

    def _write(self, handle: Handle, name: str, kinds: list[str] | None = None) -> Write:
        tag, table = next(self._tags), handle.tables[name]
        step = _step(tag, kinds or self._kinds)
        write, more = Write({name: step}), dict[str, Any](labels={"tag": f"<{tag}>"})
        if step[0] == "put" and random.random() < 0.3:
            write.since = more["since"] = patiently(table.version)
        self._send(handle, tag, write, lambda: {name: _take(table, tag, step, **more).version})
        return write

    def _send(
        self, handle: Handle, tag: int, write: Write, commit: Callable[[], dict[str, int]]
    ) -> None:
        def call() -> bool:
            write.told = commit()
            return True

        self._burst.writes[tag] = write
        try:
            with self._noting_refusals(handle):
                write.is_saved = bool(self.settled(call))
        except ll.ConflictError:
            if write.since is None:
                raise
            write.has_conflicted = True
        write.ended = now()

    def _read(self, handle: Handle) -> None:
        how = random.choice(["latest", "latest", "snapshot", "time", "snapshot at a time", "old"])
        with self._noting_refusals(handle, how.endswith("time")):
            self._read_by(handle, how)

    def _read_by(self, handle: Handle, how: str) -> None:
        name, began = random.choice(self.names), now()
        then = datetime.fromtimestamp(began - random.uniform(0.05, 0.6), UTC)
        match how:
            case "latest":  # one after another, since what one table shows the next must show
                for name in random.sample(self.names, len(self.names)):
                    self._scan({name: handle.tables[name]}, "latest")
            case "time":
                self._scan({name: handle.tables[name].at(as_of=then)}, then)
            case "old":
                version = max(0, handle.tables[name].version() - random.randrange(30))
                self._scan({name: handle.tables[name].at(version)}, version)
            case _:
                moment = None if how == "snapshot" else then
                snapshot = handle.lake.snapshot(self.names, as_of=moment)
                views = {name: snapshot.table(name) for name in self.names}
                self._scan(views, moment or "latest", began)

    def _scan(self, views: dict[str, Any], asked: Any, began: float | None = None) -> None:
        """Most reads fetch no rows, since each row has a file of its own."""
        began = began or now()
        scans = {name: view.scan() for name, view in views.items()}
        read = Read(asked, began, now(), {name: it.version for name, it in scans.items()})
        self._burst.reads.append(read)
        if self._over.is_set() or random.random() < 0.1:
            name = random.choice(list(scans))
            read.rows[name] = scans[name].to_arrow()

    def _listen(self, poll: Callable[[], bool]) -> None:
        while not self._over.is_set():
            poll()

    def _catch_up(self, poll: Callable[[], bool], batches: list[Batch], key: int) -> None:
        """Polls until the row with this key has come, or too many polls have brought nothing."""
        left = CATCH_UP_POLLS
        while left and not any(row["id"] == key for *_, rows in batches[-1:] for row in rows):
            left -= not poll()

    def _poll(self, handle: Handle, subscription: ll.Subscription, batches: list[Batch]) -> bool:
        with self._noting_refusals(handle):
            if (changes := subscription.poll(1)) is not None:
                try:
                    rows = patiently(changes.to_arrow).drop_columns("_commit_timestamp")
                except ll.UnavailableError as error:
                    raise RuntimeError("a batch could not be read") from error
                batches.append((changes.after, changes.through, without_nulls(rows)))
                return True
        return False

    def _evidence(self) -> Counter[str]:
        counts = Counter[str]()
        for home in self._homes:
            log = b"".join(_segments(self.place, home))
            counts["open parts"] += len(OPEN.findall(log))
            counts["overtakings"] += self._burst.overtakings([*map(int, LABEL.findall(log))])
        return counts


class Transactor(Actor):
    """Opens parts in the main tables, where clients die and cleanup follows closely."""

    pace = 0.4

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments, via="auto")

    def turn(self) -> None:
        step = ["append", random.randrange(1, LANES), 1]
        self.client.transact({name: [step] for name in random.sample(BUSY[:4], 2)})


class Witness(Actor):
    """Looks for open parts in those of the hot tables' segments that a reader fetches."""

    read_only = True
    scene = "open parts in the hot tables"

    def __init__(self, place: Place, *arguments: Any) -> None:
        self._opened: set[str] = set()
        super().__init__(gated(place, lambda *_: None, self._look), *arguments, via="direct")

    def _look(self, path: str, body: bytes) -> None:
        if "/tables/" in path and "/log/" in path and body.startswith(b"LDGL"):
            with suppress(OSError):  # only a range of it
                if OPEN.search(body_of(body)):
                    self._opened.add(path)

    def turn(self) -> None:
        before = len(self._opened)
        self.client.table(random.choice(HOT)).version()
        if found := len(self._opened) - before:
            self.client.note("tally", counts={"hot tables' segments with open parts": found})
            self.client.note("scene", scene=self.scene, found=[], allowed=[[]])
