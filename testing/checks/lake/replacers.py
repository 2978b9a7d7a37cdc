"""Tables that are replaced by a query of themselves, while others write to them."""

import random
import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import ledgerline as ll

from ..record import now, sleep
from .client import patiently
from .scenes import Director, is_segment_put

SECONDS, WRITERS = 6, 3
NOT_SAVED = ll.ConflictError, ll.UnavailableError, ll.ExpiredError


def row(tag: int) -> list[dict[str, int]]:
    return [{"id": tag, "tag": tag + 1, "n": tag + 2, "lane": tag + 3}]


class Replacer(Director):
    """Each replace moves the columns and copies every row, so none may be lost or changed."""

    scene = "replace beside writers"

    def play(self) -> tuple[Any, list[Any]]:
        (name, _), (twin, _) = self.create(key=["id"]), self.create(key=["id"])
        self.told, self.end = Counter[str](), now() + SECONDS
        self.lock = threading.Lock()
        with ThreadPoolExecutor(WRITERS + 2) as pool:
            writers = [pool.submit(self._write, name, twin, at * 10**6) for at in range(WRITERS)]
            replacers = [pool.submit(self._replace, name, it) for it in (True, False)]
        saved = sorted(it for writer in writers for it in writer.result())
        for replacer in replacers:
            replacer.result()
        self.client.note("tally", counts=self.told)
        expected = [[row(tag)[0] for tag, _ in saved], [row(tag)[0] for tag, both in saved if both]]
        return [patiently(partial(self._rows, it)) for it in (name, twin)], [expected]

    def _rows(self, name: str) -> list[dict[str, int]]:
        with self.connect().lake as lake:
            return sorted(lake.table(name).scan().to_arrow().to_pylist(), key=lambda it: it["id"])

    def _is_saved(self, what: str, call: Callable[[], object]) -> bool:
        try:
            is_saved = self.settled(lambda: (call(),)) is not None
        except NOT_SAVED:
            is_saved = False
        with self.lock:
            self.told[f"{what}: {'saved' if is_saved else 'refused'}"] += 1
        return is_saved

    def _write(self, name: str, twin: str, tag: int) -> list[tuple[int, bool]]:
        def write_both() -> None:
            with lake.transaction() as transaction:
                for it in name, twin:
                    transaction.table(it).append(row(tag))

        saved = []
        with self.connect().lake as lake:
            table = patiently(lambda: lake.table(name))
            while now() < self.end:
                tag, how = tag + 10, random.choice([table.append, table.upsert, None])
                write = partial(how, row(tag)) if how else write_both
                if self._is_saved("writes beside replaces", write):
                    saved.append((tag, how is None))
                sleep(random.expovariate(1))
        return saved

    def _replace(self, name: str, is_held_up: bool) -> None:
        with self.behind_the_gate() if is_held_up else self.connect().lake as lake:
            while now() < self.end:
                columns = random.sample(["id", "tag", "n", "lane"], 4)
                declared = ", ".join(f"{it} BIGINT" for it in columns)
                statement = f"""CREATE OR REPLACE TABLE {name} ({declared}, PRIMARY KEY (id))
                    AS SELECT {", ".join(columns)} FROM {name}"""
                replace = partial(self._is_saved, "replaces", partial(lake.sql, statement))
                if is_held_up:
                    with ThreadPoolExecutor(1) as pool, self.holding(is_segment_put):
                        replacing = pool.submit(replace)
                        sleep(random.random())
                    replacing.result()
                else:
                    replace()
                    self._is_saved(
                        "compactions beside replaces", lambda: lake.table(name).compact()
                    )
                sleep(random.random())
