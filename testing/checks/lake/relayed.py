"""Reads that a relay answers, of commits that went round it."""

import random
from collections import Counter

from .client import Client
from .gate import gated
from .keepers import row, tags
from .scenes import Director

ROUNDS = 20


class Follower(Director):
    """Reads straight after each direct commit. The rig freezes and cuts off the relays."""

    scene = "read through a relay"

    def __init__(self, place, recorder, options, number):
        super().__init__(place, recorder, options, number)
        self._watched = gated(place, self._count)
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
                self._swap(*names)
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

    def _swap(self, one, other):
        for old, new in (one, f"{one}_"), (other, one), (f"{one}_", other):
            self._writer.rename_table(old, new)
