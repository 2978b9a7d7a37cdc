"""Reads that a relay or a cache answers, of commits that went round it."""

import random
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace

import ledgerline as ll

from ..record import sleep
from .client import Client
from .gate import gated
from .keepers import row, tags
from .scenes import Director
from .tables import SCHEMA

ROUNDS = 20
QUIET = 1.2  # seconds, after which a query starts on the versions that its handle last saw
WAYS = "auto", "direct"


def _swap(lake: ll.Lake, one: str, other: str) -> None:
    for old, new in (one, f"{one}_"), (other, one), (f"{one}_", other):
        lake.rename_table(old, new)


class Follower(Director):
    """Reads straight after each direct commit. The rig freezes and cuts off the relays."""

    scene = "read through a relay"

    def __init__(self, place, recorder, options, number):
        super().__init__(place, recorder, options, number)
        self._watched = replace(gated(place, self._count), vouches=True)
        self._writer = Client(place, recorder, "direct").lake
        self._reader, self._log_reads = self._new_reader(), 0

    def _count(self, when, method, path):
        self._log_reads += "/tables/" in path and "/log/" in path

    def _new_reader(self):
        return Client(self._watched, self.recorder, read_only=True).lake

    def play(self):
        names, stale, answers = [self.create()[0] for _ in range(2)], [], Counter()
        due, past = ({name: [] for name in names} for _ in range(2))
        for tag in range(ROUNDS):
            if random.random() < 0.1:
                _swap(self._writer, *names)
                for it in due, past:
                    it[names[0]], it[names[1]] = it[names[1]], it[names[0]]
            written = random.sample(names, random.randint(1, 2))
            with self._writer.transaction() as tx:
                for name in written:
                    tx.table(name).append(row(tag))
                    due[name].append(tag)
            reader = self._new_reader() if random.random() < 0.3 else self._reader
            source = reader.snapshot(names) if random.random() < 0.3 else reader
            if source is reader and random.random() < 0.3:
                source = reader.transaction()
            for name in written:
                before = self._log_reads
                view = source.table(name)
                scan = view.scan()
                if source is reader:
                    answers["the bucket" if self._log_reads > before else "a relay"] += 1
                if (found := tags(scan)) != due[name]:
                    stale.append(f"{name} should hold {due[name]}, and gave {found}")
                past[name].append((scan.version, list(due[name])))
                version, held = random.choice(past[name])
                if (found := tags(reader.table(name).scan(version=version))) != held:
                    stale.append(f"{name} held {held} at {version}, and gave {found}")
        self.client.note("tally", counts={f"heads from {who}": n for who, n in answers.items()})
        return (stale, [[]]) if stale or answers["a relay"] else None


class Lingerer(Director):
    """Queries quiet tables through kept handles, straight after another handle has changed them."""

    scene = "query on a kept handle"

    def play(self) -> tuple[list[str], list[list[str]]]:
        due: dict[str, list[int]] = {self.create()[0]: [] for _ in range(2)}
        readers = [Client(self.place, self.recorder, via, read_only=True).lake for via in WAYS]
        stale = []
        for tag in range(ROUNDS // 2):
            sleep(QUIET)
            stale += self._misread(readers, due)
            self._change(due, tag)
            stale += self._misread(readers, due)
        return stale, [[]]

    def _change(self, due: dict[str, list[int]], tag: int) -> None:
        lake, (one, other) = self.client.lake, random.sample(list(due), 2)
        match random.choice(["append", "transaction", "transaction", "swap", "replace"]):
            case "append":
                lake.table(one).append(row(tag))
                due[one].append(tag)
            case "transaction":
                with lake.transaction() as tx:
                    for name in due:
                        tx.table(name).append(row(tag))
                        due[name].append(tag)
            case "swap":
                _swap(lake, one, other)
                due[one], due[other] = due[other], due[one]
            case "replace":
                lake.drop_table(one)
                lake.create_table(one, SCHEMA).append(row(tag))
                due[one] = [tag]

    def _misread(self, readers: list[ll.Lake], due: dict[str, list[int]]) -> Iterator[str]:
        for lake in random.sample(readers, len(readers)):
            names = random.sample(list(due), random.randint(1, 2))
            query = " UNION ALL ".join(f"SELECT '{it}' AS name, tag FROM {it}" for it in names)
            found = sorted((it["name"], it["tag"]) for it in lake.sql(query).to_arrow().to_pylist())
            if found != sorted((name, tag) for name in names for tag in due[name]):
                yield f"{names} of {due} gave {found}"
            history = lake.table(names[0]).history(limit=None)
            if sum(it.operation == "append" for it in history) != len(due[names[0]]):
                yield f"{names[0]} of {due} has the history {history}"
