"""Checks that an engine's query sees all of a transaction or none, and all that came before it."""

import contextlib
import itertools
import re

from conftest import SCHEMA, rows, wait_until
from gateway import gateway

from engines import EngineError, is_load_or_commit, racing

REFUSAL = "might.see.a.transaction"
NUMBERS = itertools.count()


class Pair:
    """Two new tables that only ever gain a row together."""

    def __init__(self, lake, filled=1):
        self.lake, self.count = lake, 0
        self.names = [f"pair{next(NUMBERS)}" for _ in range(2)]
        self.tables = [lake.create_table(name, SCHEMA) for name in self.names]
        for _ in range(filled):
            self.add()

    def add(self, *_):
        with self.lake.transaction() as transaction:
            for name in self.names:
                transaction.table(name).append(rows(self.count))
        self.count += 1


def query(names, namespace="default"):
    each = [f"(SELECT count(kg + 1) FROM lake.{namespace}.{name}) AS {name}" for name in names]
    return f"SELECT {', '.join(each)}"


def counts(engine, names, namespace="default"):
    [row] = engine.sql(query(names, namespace))
    return list(row.values()) if isinstance(row, dict) else row


class Meddler:
    """Stands before the catalog, and has a rival act just before one request about a table."""

    def __init__(self):
        self.left, self.rival = 0, None

    def __call__(self, method, path, forward):
        if is_load_or_commit(path):
            self.left -= 1
            if self.left == 0:
                self.rival()
        return forward()

    def turns(self):
        """Gives functions that arm a rival: for the first request, the second, and so on."""
        for turn in itertools.count(1):

            def arm(rival, turn=turn):
                self.left, self.rival = turn, rival

            yield arm
            is_unused, self.left = self.left > 0, 0
            if is_unused:
                return


@contextlib.contextmanager
def meddled(catalog):
    meddler = Meddler()
    with gateway(catalog.url, meddler) as catalog.url:
        yield meddler


def check_each_moment(engine, lake, meddler, may_refuse=False):
    for filled in 0, 1:
        for turn, arm in enumerate(meddler.turns()):
            pair = Pair(lake, filled)
            arm(pair.add)
            try:
                a, b = counts(engine, pair.names)
            except EngineError as error:
                assert may_refuse and re.search(REFUSAL, str(error))
                assert turn > 0 and pair.count > filled, "no transaction came between its loads"
                a, b = counts(engine, pair.names)
            assert a == b >= filled


def check_queries_in_turn(engine, lake):
    pair = Pair(lake, 0)
    for name in pair.names * 2:
        assert counts(engine, [name]) == [pair.count]
        pair.add()
    with racing(pair.add):
        for name in pair.names * 2:
            acknowledged = pair.count
            assert counts(engine, [name]) >= [acknowledged]


def check_beside_a_stream(engine, lake, may_refuse=False):
    pair = Pair(lake)
    with racing(pair.add):
        for _ in range(5):
            wait_until(lambda before=pair.count: pair.count > before + 1)
            try:
                acknowledged, (a, b) = pair.count, counts(engine, pair.names)
                assert a == b >= acknowledged
            except EngineError as error:
                assert may_refuse and re.search(REFUSAL, str(error))
            if may_refuse:
                acknowledged, time = pair.count, pair.tables[0].history()[0].timestamp
                a, b = counts(engine, pair.names, f"`default@{time:%Y-%m-%dT%H:%M:%S.%fZ}`")
                assert a == b >= acknowledged
    assert counts(engine, pair.names) == [pair.count] * 2
