"""The relays' own counts, which show whether a run has used vouchers, staging and passing on."""

import http.client
import re
import threading
import urllib.request
from argparse import Namespace
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

from ..record import Recorder
from ..rig.process import Process

NAMES = "grants", "own_permits", "staged_parts", "passed_heads", "passed_commits"
AIMS = "vouchers", "staging", "passing"
COUNT = re.compile(rf"(?m)^ledgerline_relay_({'|'.join(NAMES)})_total (\d+)")


def _watch(relay: Process, counts: Counter[str], over: threading.Event) -> None:
    """A relay's counts die with it, so they are read all along. What it did last may be missed."""
    last = Counter[str]()
    while not over.wait(0.5):
        with suppress(OSError, http.client.HTTPException):
            with urllib.request.urlopen(f"http://{relay.address}/metrics", timeout=2) as page:
                now = Counter({name: int(n) for name, n in COUNT.findall(page.read().decode())})
            counts += now - last if now >= last else now
            last = now


@contextmanager
def noting(
    relays: list[Process], recorder: Recorder, options: Namespace
) -> Iterator[Callable[[], bool]]:
    """Gives a test of whether the run has yet met what it is for."""

    def event() -> dict[str, Any]:
        total = {name: sum(its[name] for its in counts) for name in NAMES}
        return {"counts": total} | {aim: getattr(options, aim) for aim in AIMS}

    over, counts = threading.Event(), [Counter[str]() for _ in relays]
    watchers = [
        threading.Thread(target=_watch, args=(relay, its, over), daemon=True)
        for relay, its in zip(relays, counts, strict=True)
    ]
    for watcher in watchers:
        watcher.start()
    yield lambda: not any(doubts(event()))
    over.set()
    for watcher in watchers:
        watcher.join()
    recorder.note("relays counted", **event())


def _proofs(event: dict[str, Any]) -> tuple[int, int]:
    """How many rights to write were proved by vouchers, and how many by writers' own permits."""
    counts = event["counts"]
    return counts["grants"] - counts["own_permits"], counts["own_permits"]


def figures(event: dict[str, Any]) -> dict[str, int]:
    vouchers, permits = _proofs(event)
    others = {name.replace("_", " "): event["counts"][name] for name in NAMES[2:]}
    return {"proofs by voucher": vouchers, "proofs by own permit": permits} | others


def doubts(event: dict[str, Any]) -> Iterator[str]:
    vouchers, permits = _proofs(event)
    # Relays also prove their rights to each other, so a few vouchers say nothing of the clients.
    if event["vouchers"] and vouchers <= permits:
        yield f"{vouchers} rights were proved by vouchers, and {permits} by writers' own permits"
    if event["staging"] and not event["counts"]["staged_parts"]:
        yield "no transaction's rows were staged at a relay"
    if event["passing"] and not event["counts"]["passed_heads"]:
        yield "no relay passed a head on to a reader"
    if event["passing"] and not event["counts"]["passed_commits"]:
        yield "no relay passed commits on to a subscriber"
