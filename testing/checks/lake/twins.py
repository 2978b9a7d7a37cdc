"""Subscribers of one name that save in every way, beside unsubscribes, drops and undrops."""

import random
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field

import ledgerline as ll

from .client import Client
from .keepers import row
from .scenes import Director
from .tables import SCHEMA

NAME = "stage"
WAYS = "auto", "auto", "direct"
SAVES = ["done", "empty transaction", "write", "write", "write", "named write"]
UPSETS = ["nothing", "unsubscribe", "output", "output", "source"]
ROUNDS = 15
POLLS = 240  # of a second each


@dataclass
class Twin:
    lake: ll.Lake
    subscription: ll.Subscription | None = None
    changes: ll.Changes | None = None
    tags: list[int] = field(default_factory=list)  # of the rows in those changes
    is_forgotten: bool = False  # its name was unsubscribed after it had begun
    has_rival: bool = False  # another may have moved the place since it began


class Twins(Director):
    """The source's rows have the tags 0, 1, 2 and so on. Saved batches must have each once."""

    scene = "twin subscribers"

    def play(self) -> tuple[list[str], list[list[str]]]:
        self._name, self._source = self.create()
        self._outputs: dict[str, list[int]] = {self.create()[0]: [] for _ in range(2)}
        self._dropped: str | None = None
        self._appended, self._done, self._steps = 0, 0, list[str]()
        self._place = 0  # the last version of the last batch that was saved
        with ExitStack() as stack:
            lakes = [stack.enter_context(Client(self.place, self.recorder, it).lake) for it in WAYS]
            self._twins = [Twin(lake) for lake in lakes]
            fault = next(self._faults(), None)
        self._undrop()
        self.client.note("tally", counts=Counter(f"{self.scene}: {it}" for it in self._steps))
        return [f"{fault}, after {self._steps[-12:]}"] if fault else [], [[]]

    def _faults(self) -> Iterator[str]:
        for _ in range(ROUNDS):
            for twin in random.sample(self._twins, random.randint(1, 2)):
                yield from self._take(twin)
            self._upset(random.choice(UPSETS))
            holders = [twin for twin in self._twins if twin.changes]
            yield from self._race(random.sample(holders, random.randint(1, min(2, len(holders)))))
        self._undrop()
        yield from self._take(last := Twin(self.client.lake))
        yield from self._race([last])
        for name, due in self._outputs.items():
            if (found := self.tags(name)) != due:
                yield f"an output holds {found}, and should hold {due}"

    def _take(self, twin: Twin) -> Iterator[str]:
        """Appends a row, and has the twin take a batch unless it holds one."""
        self._source.append(row(self._appended))
        self._appended += 1
        if twin.changes:
            return
        first = twin.tags[-1] + 1 if twin.subscription else self._done
        if not twin.subscription:
            twin.subscription = twin.lake.table(self._name).subscribe(self._place, name=NAME)
            twin.is_forgotten = twin.has_rival = False
        polls = (twin.subscription.poll(1) for _ in range(POLLS))
        twin.changes = next(filter(None, polls), None)
        twin.tags = twin.changes.to_arrow()["tag"].to_pylist() if twin.changes else []
        if not twin.tags or twin.tags != list(range(first, first + len(twin.tags))):
            yield f"a batch has {twin.tags}, and should begin with {first}"

    def _upset(self, kind: str) -> None:
        lake = self.client.lake
        if kind == "unsubscribe" and NAME in self._source.subscribers():
            self._source.unsubscribe(NAME)
            for twin in self._twins:
                twin.is_forgotten = True
            if random.random() < 0.5:
                self._source.subscribe(self._place, name=NAME)
            self._steps.append("unsubscribe")
        elif kind == "source":
            lake.drop_table(self._name)
            lake.undrop_table(self._name)
            self._steps.append("drop and undrop of the source")
        elif kind == "output" and self._dropped:
            self._undrop()
        elif kind == "output":
            lake.drop_table(name := random.choice(list(self._outputs)))
            self._dropped = name
            self._steps.append("drop of an output")

    def _undrop(self) -> None:
        if self._dropped:
            self.client.lake.undrop_table(self._dropped)
            self._dropped = None
            self._steps.append("undrop of an output")

    def _race(self, twins: list[Twin]) -> Iterator[str]:
        with ThreadPoolExecutor(len(twins)) as pool:
            errors = list(pool.map(self._save, twins))
        for twin, error in zip(twins, errors, strict=True):
            assert twin.changes
            if error:
                if not (twin.is_forgotten or twin.has_rival or len(twins) > 1):
                    yield f"one that had no rival got {error!r}"
                twin.subscription = None
            elif twin.is_forgotten:
                yield f"{twin.tags} were saved by one from before an unsubscribe"
            elif twin.tags[0] != self._done:
                yield f"{twin.tags} were saved, though the next row was {self._done}"
            else:
                self._done, self._place = twin.tags[-1] + 1, twin.changes.through
            twin.changes = None
            for other in self._twins:
                other.has_rival |= other is not twin and not error

    def _save(self, twin: Twin) -> Exception | None:
        way = random.choice(SAVES)
        live = [name for name in self._outputs if name != self._dropped]
        counts = {"write": random.randint(1, len(live)), "named write": 1}
        outputs = random.sample(live, counts.get(way, 0))
        try:
            _save(twin, way, outputs)
        except ll.FencedError as error:
            self._steps.append(f"{way}, fenced")
            return error
        self._steps.append(f"{way}, saved")
        for name in outputs:
            self._outputs[name] += twin.tags
        return None


def _save(twin: Twin, way: str, outputs: list[str]) -> None:
    assert twin.changes
    if way == "done":
        return twin.changes.done()
    rows = twin.changes.to_arrow().select(SCHEMA.names)
    with twin.lake.transaction() as tx:
        for name in outputs:
            if way == "named write":
                tx.table(name).append(rows, writer=NAME, sequence=twin.tags[0] + 1)
            else:
                tx.table(name).append(rows)
        twin.changes.done(tx)
