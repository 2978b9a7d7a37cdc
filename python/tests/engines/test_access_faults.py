"""Grants and revocations beside loads, while catalogs and the store's nodes fail."""

import contextlib
import itertools
import os
import random
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import ledgerline as ll
import requests
from conftest import wait_until

from engines.users import Guarded, request

USERS = ["ada", "bob", "eve"]
SECONDS = float(os.environ.get("ACCESS_SECONDS", 15))


def test_no_fault_lets_a_load_outlast_a_revocation_or_miss_a_grant(
    cluster: Callable[..., Any], tmp_path: Path
) -> None:
    # For each user, the spans of time in which it surely had the right, or surely had not.
    spans: dict[str, list[tuple[float, float, bool]]] = {user: [] for user in USERS}
    loads: list[tuple[str, float, float, int]] = []
    stop, dice = threading.Event(), random.Random(os.environ.get("TEST_SEED"))

    def administer(user: str) -> None:
        for is_granted in itertools.cycle([True, False]):
            change = guarded.lake.grant if is_granted else guarded.lake.revoke
            while True:
                try:
                    change("read", tables="sales.orders", users=user)
                    break
                except ll.CommitUnknownError as error:
                    guarded.lake.resolve(error.commit_id)
                except ll.UnavailableError:
                    continue
                except ll.NotFoundError:
                    assert not is_granted, "only the repeat of a revocation finds nothing"
                    break
            since = time.monotonic()
            has_ended = stop.wait(dice.uniform(0.3, 1.5))
            spans[user].append((since, time.monotonic(), is_granted))
            if has_ended:
                return

    def load(user: str, url: str) -> None:
        headers = {"authorization": f"Bearer {guarded.issuer.token(user)}"}
        while not stop.wait(0.01):
            began = time.monotonic()
            with contextlib.suppress(requests.RequestException):
                answer = request("GET", f"{url}/v1/namespaces/sales/tables/orders", headers=headers)
                loads.append((user, began, time.monotonic(), answer.status_code))

    def strike() -> None:
        at, node = dice.randrange(2), dice.choice(cluster("status")["nodes"])
        match dice.randrange(4):
            case 0:
                servers[at].process.kill()
                servers[at].process.wait()
                servers[at] = guarded.serve("--listen", servers[at].url.removeprefix("http://"))
            case 1:
                cluster("restart", "--kill", "--node", node["id"])
            case kind:
                pid = servers[at].process.pid if kind == 2 else node["pid"]
                os.kill(pid, signal.SIGSTOP)
                time.sleep(dice.uniform(0.5, 2))
                os.kill(pid, signal.SIGCONT)

    def judged() -> Counter[tuple[bool, int]]:
        return Counter(
            (is_granted, status)
            for user, began, ended, status in list(loads)
            for since, until, is_granted in spans[user]
            if since < began and ended < until
        )

    with contextlib.ExitStack() as stack:
        guarded = Guarded(stack, tmp_path, is_ceph=False)
        servers = [guarded.server, guarded.serve()]
        pool = stack.enter_context(ThreadPoolExecutor(9))
        stack.callback(stop.set)
        work = [pool.submit(administer, user) for user in USERS]
        work += [pool.submit(load, user, it.url) for user in USERS for it in servers]
        end = time.monotonic() + SECONDS
        while time.monotonic() < end:
            strike()
            time.sleep(0.5)
        wait_until(lambda: min(judged()[True, 200], judged()[False, 404]) >= 20)
        stop.set()
        for each in work:
            each.result()
    print(judged())
    assert set(judged()) <= {(True, 200), (False, 404), (True, 503), (False, 503)}
