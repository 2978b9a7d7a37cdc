"""Undrops that race with the purge of their tables."""

import random
import secrets
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Any

import ledgerline as ll

from ..record import now, sleep
from .client import Client, patiently
from .keepers import BRIEF, OVERDUE, row
from .scenes import Director
from .tables import Place

MOMENTS = 8  # the held party is stopped at one of so many writes
PASSING = ll.UnavailableError, ll.ExpiredError, ll.CommitUnknownError, ll.IndeterminateError


class Undropper(Director):
    """Holds up either the undrop or a cleaner. Each scene has a lake, which it cleans whole."""

    scene = "undrop beside a purge"

    def __init__(self, place: Place, *arguments: Any) -> None:
        super().__init__(place, *arguments)
        self._root = place.uri

    def turn(self) -> None:
        uri = f"{self._root}-undrop-{secrets.token_hex(6)}"
        self.place, self.gated = replace(self.place, uri=uri), replace(self.gated, uri=uri)
        self.connect = partial(Client, self.place, self.recorder, "direct")
        self.client = self.connect(create=True)
        with self.client.lake:
            super().turn()

    def play(self) -> tuple[Any, list[Any]] | None:
        lake = self.client.lake
        try:
            carries = random.choice(["true", "false"])
            name, table = self.create(span=BRIEF, properties={"carry-files": carries})
            for tag in range(4):
                table.append(row(tag))
            table.delete("tag = 2")
            dropping = now()
            lake.drop_table(name)
        except PASSING:
            return None
        finally:
            self.names = []
        told, at = self._race(name)
        self._vacuum(lake)
        found = self.tags(name) if name in patiently(lake.tables) else None
        patiently(lake.verify)
        self.client.note("tally", counts={f"undrops: {told}": 1})
        allowed = {"saved": [[0, 1, 3]], "in doubt": [[0, 1, 3], None], "refused": [None]}
        allowed["too late"] = [None] if at > dropping + BRIEF else []
        return [told, found], [[told, it] for it in allowed[told]]

    def _race(self, name: str) -> tuple[str, float]:
        left, over = [random.randrange(MOMENTS)], threading.Event()

        def is_wanted(method: str, path: str) -> bool:
            left[0] -= method != "GET" and "/probes/" not in path
            return left[0] < 0

        def clean(lake: ll.Lake) -> None:
            while not over.is_set():
                self._vacuum(lake)
                sleep(0.3)

        with self.behind_the_gate() as slow, ThreadPoolExecutor(2) as pool:
            undropper, cleaner = random.sample([slow, self.client.lake], 2)
            cleaning = pool.submit(clean, cleaner)
            try:
                sleep(random.uniform(0, BRIEF + 1))
                with self.holding(is_wanted):
                    sleep(random.random())
                    undrop = pool.submit(self._undrop, undropper, name)
                    sleep(random.uniform(0, BRIEF))
                outcome = undrop.result(), now()
                sleep(OVERDUE)
            finally:
                over.set()
        cleaning.result()
        return outcome

    def _vacuum(self, lake: ll.Lake) -> None:
        with suppress(ll.UnavailableError, ll.ExpiredError):
            lake.vacuum(full=random.random() < 0.3)

    def _undrop(self, lake: ll.Lake, name: str) -> str:
        try:
            lake.undrop_table(name)
        except ll.NotFoundError:
            return "too late"
        except (ll.CommitUnknownError, ll.IndeterminateError):
            return "in doubt"
        except (ll.UnavailableError, ll.ExpiredError):
            return "refused"
        return "saved"
