"""Subscribers, who keep a replica of a table and note what each version did to it."""

import random
import secrets
from contextlib import suppress
from itertools import pairwise

import ledgerline as ll
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from ..record import now
from . import rows
from .actors import Actor
from .tables import BANKS, HOT, LONG, YARDS

FOLLOWED = [*HOT, *YARDS, BANKS[0], "stream2"]
SPANS = pa.schema([("after", pa.int64()), ("through", pa.int64())])


class Replica:
    """Lane 0 of a table. A change by key does not say what it took, so that is looked up here."""

    def __init__(self, start):
        self._keys = np.zeros((2, 0), np.int64)
        self._swap({column: start[column].to_numpy() for column in rows.COLUMNS}, came=True)

    def apply(self, changes):
        """Takes rows in their order, and gives [version, digest of the difference] for each."""
        kinds = changes["_change_type"]
        came = pc.is_in(kinds, pa.array(["insert", "update_postimage", "upsert"])).to_numpy()
        by_key = pc.or_(pc.equal(kinds, "upsert"), pc.is_null(changes["tag"])).to_numpy()
        versions = changes["_commit_version"].to_numpy().astype(np.int64)
        columns = {column: changes[column].fill_null(0).to_numpy() for column in rows.COLUMNS}
        starts = np.flatnonzero(np.diff(4 * versions + 2 * came + by_key, prepend=-1))
        found = []
        for start, end in pairwise([*starts, len(came)]):
            run = {column: values[start:end] for column, values in columns.items()}
            old, given = self._swap(run, came[start]), rows.digest(run)
            gone = old if by_key[start] else rows.EMPTY if came[start] else given
            if not found or found[-1][0] != versions[start]:
                found.append([int(versions[start]), rows.EMPTY])
            change = rows.minus(given if came[start] else rows.EMPTY, gone)
            found[-1][1] = rows.plus(found[-1][1], change)
        return found

    def _swap(self, run, came):
        """Sets or clears some keys, and gives the digest of the rows that had them."""
        keyed = run["lane"] == 0
        ids = run["id"][keyed]
        if len(ids) and ids.max() >= self._keys.shape[1]:
            self._keys = np.pad(self._keys, [(0, 0), (0, ids.max() + 1)])
        live = ids[self._keys[0, ids] != 0]
        tags, values = self._keys[:, live]
        self._keys[:, ids] = [run["tag"][keyed], run["n"][keyed]] if came else 0
        return rows.digest({"id": live, "tag": tags, "n": values, "lane": live * 0})


class Subscriber(Actor):
    """Follows a table for a while, from now or from a little way back."""

    pace = 0.2
    read_only = True

    def turn(self):
        name = random.choice(FOLLOWED)
        table, began = self.client.table(name), now()
        after = random.choice([None, max(0, table.version() - random.randrange(100))])
        with self.client.doing("read", table=name, **({} if after is None else {"asked": after})):
            subscription = table.subscribe(after, old_rows=random.random() < 0.3)
            for _ in self.follow(name, subscription, began, asked=after):
                pass

    def follow(self, name, subscription, began, /, **facts):
        """Gives each `Changes` once it is noted. A passing error must lose nothing."""
        facts |= {"table": name, "subscription": secrets.token_hex(8), "began": began}
        replica, changes, until = None, None, now() + random.uniform(1, 20)
        while now() < until:
            try:
                if (changes := changes or subscription.poll(random.choice([0.01, 2]))) is None:
                    continue
                start = self.client.table(name).scan
                replica = replica or Replica(
                    start(where="lane = 0", version=changes.after).to_arrow()
                )
                found = replica.apply(changes.to_arrow())
            except ll.UnavailableError:
                continue
            span = {"after": changes.after, "through": changes.through}
            self.client.note("heard", changes=found, **span, **facts)
            yield changes
            changes = None


class Copier(Subscriber):
    """Has a name. One with an even number saves each span in a table, together with its place."""

    read_only = False

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.name, self._earlier = f"race-copier{self.number}", None
        self.home = FOLLOWED[self.number // 2 * 2 % len(FOLLOWED)]

    def turn(self):
        lake, began = self.client.lake, now()
        with suppress(ll.AlreadyExistsError):
            lake.create_table(self.name, SPANS, retention=LONG, grace=LONG)
        earlier, self._earlier = self._earlier, None
        subscription = self.client.table(self.home).subscribe(name=self.name)
        if earlier and (changes := earlier.poll(1)) is not None:
            with suppress(ll.ConflictError):
                changes.done()
                self.client.note("usurped", name=self.name, through=changes.through)
        saved = lake.table(self.name).scan().to_arrow().sort_by("after").to_pydict()
        gaps = [
            (a, b) for a, b in zip(saved["through"], saved["after"][1:], strict=False) if a != b
        ]
        resumed, done = False, None
        for changes in self.follow(self.home, subscription, began, name=self.name):
            if not resumed:
                resumed, done = True, changes.after
                facts = {"place": done, "gaps": gaps, "copied": saved["through"][-1:]}
                self.client.note("resumed", name=self.name, began=began, **facts)
            if random.random() < 0.5:
                self._save(changes, done)
                done = changes.through
        self._earlier = subscription

    def _save(self, changes, after):
        self.client.note("placing", name=self.name, place=changes.through)
        if self.number % 2:
            changes.done()
        else:
            for _ in range(random.choice([1, 1, 1, 2])):  # to repeat it must add nothing
                with self.client.lake.transaction() as tx:
                    span = {"after": [after], "through": [changes.through]}
                    tx.table(self.client.table(self.name)).append(span)
                    changes.done(tx)
        self.client.note("placed", name=self.name, place=changes.through)
