"""What users, grants and lent keys add to a load of the catalog, and what grants cost a lake.

It uses the store that the AWS_* variables name, and starts an issuer, a relay and a catalog:
`ledgerline-bench with-store -- .tools/bin/python bench/access.py`. Every answer is checked.
"""

import argparse
import contextlib
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import ledgerline as ll
import numpy as np
import requests

sys.path.insert(0, str(Path(__file__).parent.parent / "python/tests"))
from conftest import SCHEMA, Server, rows, run_json
from engines import TOKEN
from engines.users import Guarded

GROUPS = 100


def timed(call: Callable[[], Any]) -> float:
    began = time.perf_counter()
    call()
    return (time.perf_counter() - began) * 1000


def show(what: str, times: list[float]) -> None:
    median, p99 = np.percentile(times, [50, 99])
    print(f"{what:<52} median {median:7.2f} ms   p99 {p99:7.2f} ms   n {len(times)}", flush=True)


def table_of(number: int) -> str:
    return f"n{number % GROUPS}.t{number}"


def grant_all(lake: ll.Lake, users: int, tables: int) -> list[set[int]]:
    """Each user is in three groups, which read a namespace each, and reads two more tables."""
    dice = np.random.default_rng(1)
    groups = [set(dice.choice(GROUPS, 3, replace=False)) for _ in range(users)]
    own = [set(dice.choice(tables, 2)) for _ in range(users)]

    def grant_group(group: int) -> None:
        lake.grant("read", namespaces=f"n{group}", groups=f"g{group}")
        if members := [f"user{n}" for n in range(users) if group in groups[n]]:
            lake.add_members(f"g{group}", members)

    def grant_user(n: int) -> None:
        lake.grant("read", tables=map(table_of, own[n]), users=f"user{n}")

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(grant_group, range(GROUPS))), list(pool.map(grant_user, range(users)))
    return [own[n] | {t for t in range(tables) if t % GROUPS in groups[n]} for n in range(users)]


def time_loads(guarded: Guarded, readable: list[set[int]], tables: int, count: int) -> None:
    """Tables follow a Zipf law. Each load by a user is paired with one by the shared token."""
    dice, session = np.random.default_rng(2), requests.Session()
    times: dict[str, list[float]] = {}

    def get(token: str, path: str, status: int = 200) -> requests.Response:
        answer = session.get(
            f"{guarded.url}/v1/{path}", headers={"authorization": f"Bearer {token}"}
        )
        assert answer.status_code == status, answer.text
        return answer

    def note(what: str, *request: Any) -> None:
        times.setdefault(what, []).append(timed(partial(get, *request)))

    for turn in range(count):
        number = (int(dice.zipf(1.2)) - 1) % tables
        user = dice.choice([n for n, its in enumerate(readable) if number in its])
        token, (namespace, name) = guarded.issuer.token(f"user{user}"), table_of(number).split(".")
        listing = f"namespaces/{namespace}/tables"
        path = f"{listing}/{name}"
        get(TOKEN, path)
        note("a user's first load of a table, with a loan", token, path)
        for what, bearer in [("a user", token), ("the shared token", TOKEN)][:: (-1) ** turn]:
            note(f"a warm load by {what}", bearer, path)
        if turn % 10 == 0:
            note("a listing by a user", token, listing)
            note("a listing by the shared token", TOKEN, listing)
            note("a refused load", guarded.issuer.token("stranger"), path, 404)
            shown = {it["name"] for it in get(token, listing).json()["identifiers"]}
            assert shown == {f"t{it}" for it in readable[user] if it % GROUPS == number % GROUPS}
    for what in sorted(times):
        show(what, times[what])


def time_the_lake(guarded: Guarded, when: str) -> None:
    def list_tables() -> None:
        with ll.open(guarded.uri, via="direct") as lake:
            lake.tables()

    show(f"a new handle lists the tables, {when}", [timed(list_tables) for _ in range(15)])


def time_granting(guarded: Guarded) -> None:
    lake = guarded.lake
    for verb, to in ("grant", "TO"), ("revoke", "FROM"):
        ways = {
            "Python": lambda user, verb=verb: getattr(lake, verb)(
                "read", tables="hr.pay", users=user
            ),
            "SQL": lambda user, verb=verb, to=to: lake.sql(
                f"{verb} READ ON TABLE hr.pay {to} USER {user}"
            ),
            "the command": lambda user, verb=verb: run_json(
                "--lake", lake.uri, verb, "read", "--table", "hr.pay", "--user", user
            ),
        }
        for way, call in ways.items():
            show(f"{verb} by {way}", [timed(partial(call, f"{way[0]}{n}")) for n in range(5)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--users", type=int, default=3000)
    parser.add_argument("--tables", type=int, default=2000)
    parser.add_argument("--loads", type=int, default=500)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        guarded = Guarded(stack, Path(stack.enter_context(tempfile.TemporaryDirectory())), False)
        stack.enter_context(guarded.as_owner())
        relay = Server("--lake", guarded.uri, "relay", "--listen", "127.0.0.1:0")
        stack.enter_context(relay).wait_until_healthy()
        lake, guarded.url = guarded.lake, guarded.serve().url
        with ThreadPoolExecutor(32) as pool:
            create = partial(lake.create_table, schema=SCHEMA)
            tables = pool.map(create, map(table_of, range(options.tables)))
            list(pool.map(lambda table: table.append(rows(1)), tables))
        time_the_lake(guarded, "with no grants")
        readable = grant_all(lake, options.users, options.tables)
        time_the_lake(guarded, f"with {len(lake.grants())}")
        time_granting(guarded)
        time_loads(guarded, readable, options.tables, options.loads)


if __name__ == "__main__":
    main()
