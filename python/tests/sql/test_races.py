"""Each write meets each rival at its commit, and before a request that `TEST_SEED` picks.

With `SWEEP=full` they meet before every request, at both isolation levels, and through both Python
and the command.
"""

import inspect
import itertools
import os
import random

import ledgerline as ll
import pytest
from races import RIVALS, SKEWS, WRITES, allowed, race, serial

ISOLATIONS = ["write-serializable", "serializable"]


def at_commit(number, method, path):
    return method == "PUT" and "/log/" in path


def at_request(wanted):
    return lambda number, method, path: number == wanted


def check(write, rival, isolation, by_command, is_due):
    end, number = race(write, rival, isolation, by_command, is_due)
    where = f"{isolation}, by the command: {by_command}, before request {number}"
    assert end in allowed(write, rival), where
    if number is None:
        assert end == serial(write, rival, 0, 0), where
    return number


@pytest.mark.parametrize("rival", RIVALS)
@pytest.mark.parametrize("write", WRITES)
def test_a_race_ends_as_some_order_would(shared_cluster, write, rival):
    isolations = ISOLATIONS[rival in SKEWS :]
    if os.environ.get("SWEEP") == "full":
        ways = [False, True] if WRITES[write].sql else [False]
        for isolation, by_command in itertools.product(isolations, ways):
            for number in itertools.count(1):
                if check(write, rival, isolation, by_command, at_request(number)) is None:
                    break
        return
    chance = random.Random(f"{os.environ.get('TEST_SEED')} {write} {rival}")
    number = chance.randint(1, check(write, rival, isolations[0], False, at_commit) + 5)
    check(write, rival, chance.choice(isolations), chance.random() < 0.2, at_request(number))


@pytest.mark.parametrize("write", WRITES)
def test_each_write_changes_the_lake_if_it_comes_first(write):
    saved, _, end = serial(write, "append", 0, 0)
    assert saved and end != serial(write, "append", None, None)[2]


def test_no_call_that_writes_rows_is_left_out():
    calls = dict(inspect.getmembers(ll.Table, inspect.isfunction))
    results = {name: str(call.__annotations__.get("return")) for name, call in calls.items()}
    commit = {name for name, it in results.items() if "Commit" in it or "Outcome" in it}
    keep_the_rows = {"add_column", "rename_column", "drop_column", "widen_column", "configure"}
    others = {name for name in commit - set(WRITES) if not name.startswith("_")}
    assert "upsert" in commit and others - keep_the_rows == {"reset_writer"}
