"""Many commits at once: transactions that queue behind each other, and files that go in packs."""

import hashlib
import itertools
import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from time import monotonic

import ledgerline as ll
import pyarrow as pa

from ..record import sleep
from .client import Client, patiently
from .keepers import BRIEF, OVERDUE
from .scenes import PLAIN, Director, is_segment_put

TRANSACTIONS, AT_ONCE = 200, 64
APPENDS, APPEND_BYTES = 96, 200_000


class Queuer(Director):
    """One table refuses some transactions, whose other parts are aborted in the midst of queues."""

    scene = "flood of transactions"

    def play(self):
        tables = dict(self.create(key=["id"]) for _ in range(3))
        for table in tables.values():
            table.upsert([{"id": 0, "tag": 0}], missing="null")
            for _ in range(2):
                table.claim_writer("job")
        ways = random.choice([["auto"], ["auto", "auto", "inbox"], ["auto", "inbox", "direct"]])
        lakes = [Client(self.place, self.recorder, via).lake for via in ways]
        handles = [(lake, [lake.table(name) for name in tables]) for lake in lakes]
        with ThreadPoolExecutor(AT_ONCE) as pool:
            tags = range(1, TRANSACTIONS + 1)
            told = list(pool.map(lambda tag: self._transact(*random.choice(handles), tag), tags))
        for lake in lakes:
            lake.close()
        saved = {tag: it for tag, it in zip(tags, told, strict=True) if it}
        counts = {"in floods: saved": len(saved), "in floods: refused": len(told) - len(saved)}
        self.client.note("tally", counts=counts)
        return patiently(lambda: list(self._faults(tables, saved))), [[]]

    def _transact(self, lake, tables, tag):
        """Gives its version in each table, which is None if only `resolve` told of it."""
        tables, versions = random.sample(tables, random.randint(2, 3)), {}
        doom = random.choice(
            [{}] * 8 + [{"since": 0}, {"writer": "job", "sequence": tag, "epoch": 1}]
        )

        def commit():
            with lake.transaction() as tx:
                for table in tables:
                    rows = [{"id": key, "tag": tag} for key in (0, tag)]
                    tx.table(table).upsert(
                        rows, missing="null", **doom if table is tables[0] else {}
                    )
            versions.update(tx.versions)
            return True

        with suppress(ll.UnavailableError, *[ll.ConflictError] * bool(doom)):
            if self.settled(commit):
                return {"doomed": 0} if doom else {it.name: versions.get(it.name) for it in tables}
        return None

    def _faults(self, tables, saved):
        yield from (f"{tag} should have been refused" for tag in saved if "doomed" in saved[tag])
        places = {}
        for name, table in tables.items():
            came = [it for it in table.changes(1).to_arrow().to_pylist() if it["id"]]
            place = places[name] = {it["tag"]: it["_commit_version"] for it in came}
            due = {tag: it[name] or place.get(tag) for tag, it in saved.items() if name in it}
            if place != due or len(came) != len(due) or len({*place.values()}) != len(due):
                yield f"{name} differs from what was told in {place.items() ^ due.items()}"
            rows = sorted((it["id"], it["tag"]) for it in table.scan().to_arrow().to_pylist())
            if rows != [
                (0, max(place, key=place.get, default=0)),
                *((it, it) for it in sorted(due)),
            ]:
                yield f"{name} holds {rows}"
        for one, other in itertools.combinations(places.values(), 2):
            both = one.keys() & other.keys()
            if sorted(both, key=one.get) != sorted(both, key=other.get):
                yield f"two tables disagree on the order: {one}, {other}"


class Packer(Director):
    """Holds up a flood's packs or its segment past the grace, while cleanup trims the log."""

    scene = "packs"

    def play(self):
        schema = pa.schema([("id", pa.int64()), ("bytes", pa.binary())])
        name, table = self.create(schema, span=BRIEF, properties=PLAIN)
        self._sent, self._sure, self._faults, self._packs = {}, set(), [], set()
        with suppress(ll.ExpiredError):  # any call may outlast so brief a span
            self._flood(name, table)
            self._clean(table)
            table.verify()
            if self._faults or (self._packs and self._is_trimmed()):
                return self._faults, [[]]
        return (self._faults, [[]]) if self._faults else None

    def _flood(self, name, table):
        stalled = random.choice(["packs", "segment", "nothing"])

        def is_wanted(method, path):
            if is_pack := method == "PUT" and "/packs/" in path:
                self._packs.add(path)
            if stalled == "segment":
                return self._packs and is_segment_put(method, path)
            return is_pack and stalled == "packs"

        self._append(table, -1, 10)
        with self.behind_the_gate() as lake, ThreadPoolExecutor(APPENDS) as pool:
            slow = lake.table(name)
            with self.holding(is_wanted) as held:
                calls = [pool.submit(self._append, slow, n, APPEND_BYTES) for n in range(APPENDS)]
                while not held.wait(0.1) and not all(call.done() for call in calls):
                    pass
                self._clean(table)
        for call in calls:
            call.result()

    def _append(self, table, key, size):
        """A write in doubt may be there or not, since `resolve` soon forgets."""
        data = random.randbytes(size)
        self._sent[key] = hashlib.sha256(data).digest()
        try:
            table.append({"id": [key], "bytes": [data]})
            self._sure.add(key)
        except (ll.ExpiredError, ll.UnavailableError):
            del self._sent[key]
        except ll.CommitUnknownError:
            pass

    def _clean(self, table):
        end = monotonic() + OVERDUE
        while monotonic() < end:
            for _ in range(8):
                self._append(table, -random.getrandbits(60), 10)
            with suppress(ll.ExpiredError, ll.UnavailableError):
                table.vacuum(full=random.random() < 0.3)
                self._look(table.name)
            sleep(1)

    def _look(self, name):
        sure, sent = set(self._sure), dict(self._sent)
        with self.connect().lake as lake:
            rows = lake.table(name).scan().to_arrow().to_pylist()
        found, sent = {it["id"]: it["bytes"] for it in rows}, sent | self._sent
        wrong = [key for key in found if hashlib.sha256(found[key]).digest() != sent.get(key)]
        if wrong or sure - found.keys() or len(found) < len(rows):
            self._faults.append(
                f"of {len(rows)} rows {wrong} are wrong: {sure - found.keys()} lack"
            )

    def _is_trimmed(self):
        home = next(iter(self._packs)).partition("/packs/")[0]
        return self.place.s3().request("GET", f"{home}/log/1/{1:020}")[0] == 404
