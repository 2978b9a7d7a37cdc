"""A process of subscribers, which note what they are given. A publisher kills and freezes it."""

import asyncio
import os
import random
import threading
from argparse import Namespace
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import ledgerline as ll

from .. import options as shared
from .. import record
from .client import Client, patiently
from .deliveries import COPIER, WITH_OLD_ROWS, reached, without_nulls
from .tables import Place

COPY = "INSERT INTO {} SELECT id, tag, n, lane, _change_type, _commit_version FROM batch"
# Another process with the same name, or a dead one's late write, may have moved the place on.
SUBSCRIBE_AGAIN = (
    ll.UnavailableError, ll.CommitUnknownError, ll.IndeterminateError, ll.FencedError,
    ll.ExpiredError,
)  # fmt: skip


class Subscriber:
    def __init__(self, who: str, orders: Namespace, place: Place) -> None:
        self._who, self._orders = who, orders
        self._recorder = record.Recorder(orders.out, who)
        self._is_named = who.startswith("named")
        via = random.choice(["auto", "auto", "auto", "direct"])
        connect = partial(Client, place, self._recorder, via, read_only=not self._is_named)
        self._lake = patiently(connect).lake

    def run(self) -> None:
        table = patiently(lambda: self._lake.table(self._orders.table))
        passing = SUBSCRIBE_AGAIN if self._is_named else ll.UnavailableError
        while True:
            try:
                self._follow_by_name(table) if self._is_named else self._follow(table)
            except passing as error:
                self._note("resubscribed", error=type(error).__name__)
                record.sleep(random.random() / 2)

    def _note(self, event: str, **facts: Any) -> None:
        self._recorder.note(event, who=self._who, **facts)

    def _follow(self, table: ll.Table) -> None:
        """It goes on from its last note, or from the latest version once that has expired."""
        after = reached(record.load([self._orders.out])).get(self._who, 0)
        try:
            subscription = table.subscribe(after=after, old_rows=self._who in WITH_OLD_ROWS)
            while True:
                after = self._take(subscription, follows=after).through
        except ll.ExpiredError:
            self._note("fell behind", after=after, through=table.version())

    def _follow_by_name(self, table: ll.Table) -> None:
        began, after = record.now(), None
        subscription = table.subscribe(after=0, name=self._who, old_rows=self._who in WITH_OLD_ROWS)
        # The last save may have been cut off from its answer.
        self._note("done", through=table.subscribers()[self._who])
        while True:
            changes = self._take(subscription, follows=after, subscribed=began)
            if self._who == COPIER:
                with self._lake.transaction() as tx:
                    tx.sql(COPY.format(self._orders.copy), tables={"batch": changes})
                    changes.done(tx)
            else:
                changes.done()
            self._note("done", through=(after := changes.through))

    def _take(self, subscription: ll.Subscription, **facts: Any) -> ll.Changes:
        """Many of its waits time out or are cancelled, which must skip nothing."""
        changes = None
        while changes is None:
            patience = random.choice([0.001, 0.02, 2])
            with suppress(ll.UnavailableError, asyncio.TimeoutError):
                if random.random() < 0.5:
                    changes = subscription.poll(patience)
                else:
                    changes = asyncio.run(asyncio.wait_for(anext(subscription), patience))
        rows = patiently(changes.to_arrow).drop_columns("_commit_timestamp")
        facts |= {"after": changes.after, "through": changes.through}
        self._note("given", columns=rows.column_names[:-2], rows=without_nulls(rows), **facts)
        return changes


def run(options: Namespace) -> None:
    """One process of a publisher's subscribers."""
    orders = Namespace(**options.orders | {"out": Path(options.orders["out"])})
    place = Place(orders.lake, orders.endpoints, shared.keys(orders))
    threading.excepthook = lambda fault: (threading.__excepthook__(fault), os._exit(1))
    cast = [threading.Thread(target=Subscriber(who, orders, place).run) for who in orders.cast]
    for thread in cast:
        thread.start()
    for thread in cast:
        thread.join()
