"""A script that is given a scan of its table is refused by others' commits, and not by its own."""

import ledgerline as ll
import pytest

from api.test_own_rows_written_back import CHANGES, RIVALS, pairs, values

ZERO = "UPDATE t SET kg = 0 FROM r WHERE t.id = r.id"
FIRSTS = {
    "update": ZERO,
    "transaction": f"BEGIN; {ZERO}; COMMIT",
    "two": "DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (2, 0)",
    "upsert": "INSERT OR REPLACE INTO t VALUES (2, 0)",
    "columns": "ALTER TABLE t DROP COLUMN kg; ALTER TABLE t ADD COLUMN kg BIGINT;"
    "UPDATE t SET kg = id * 10",
    "replace": "CREATE OR REPLACE TABLE t AS SELECT id, kg FROM t",
}
# Each with what it leaves of `kg`.
SECONDS = {
    "merge": (CHANGES["merge"], [10, 21]),
    "update": (CHANGES["update"], [10, 21]),
    "delete": (CHANGES["delete"], [10]),
    "transaction": (f"BEGIN; {CHANGES['update']}; COMMIT", [10, 21]),
    "upsert": ("INSERT OR REPLACE INTO t SELECT * FROM r", [10, 20]),
    "overwrite": ("INSERT OVERWRITE t SELECT * FROM r", [20]),
    "replace": ("CREATE OR REPLACE TABLE t AS SELECT * FROM r", [20]),
}


@pytest.mark.parametrize("isolation", ["write-serializable", "serializable"])
@pytest.mark.parametrize(
    ("key", "first", "second"),
    [
        (key, first, second)
        for key in ("PRIMARY KEY", "")
        for first in FIRSTS
        for second in SECONDS
        if second != "upsert" or (key and first != "replace")
        if first != "upsert" or key
    ],
)
def test_a_script_does_not_conflict_with_itself(lake, key, first, second, isolation):
    t = pairs(lake, key)
    t.configure(isolation=isolation)
    statement, left = SECONDS[second]
    lake.sql(f"{FIRSTS[first]}; {statement}", tables={"r": t.scan(where="id = 2")})
    assert values(t, "kg") == left


@pytest.mark.parametrize("rival", RIVALS)
@pytest.mark.parametrize("second", SECONDS)
def test_anothers_commit_before_its_own_still_refuses_it(lake, second, rival):
    t = pairs(lake)
    read = t.scan(where="id = 2")
    RIVALS[rival](t, 2)
    with pytest.raises(ll.IndeterminateError, match=r"statement [24]: .*conflict"):
        lake.sql(f"UPDATE t SET kg = kg + 1; {SECONDS[second][0]}", tables={"r": read})
    assert values(t, "kg") == [11, 100]


@pytest.mark.parametrize("rival", RIVALS)
def test_anothers_write_of_another_key_does_not(lake, rival):
    t = pairs(lake)
    read = t.scan(where="id = 2")
    RIVALS[rival](t, 1)
    lake.sql(f"{ZERO}; {CHANGES['update']}; {CHANGES['merge']}", tables={"r": read})
    assert values(t, "kg") == [99, 21]


@pytest.mark.parametrize("id", [3, 4])
def test_a_large_append_refuses_it_only_if_it_has_its_key(lake, id):
    t = pairs(lake)
    read = t.scan(where="id = 2")
    t.append({"id": [0, id, *range(5, 200_000)]})
    script = "UPDATE t SET kg = 0 WHERE id = 2; INSERT OR REPLACE INTO t SELECT id + 1, kg FROM r"
    if id == 3:
        with pytest.raises(ll.IndeterminateError, match="statement 2"):
            lake.sql(script, tables={"r": read})
    else:
        lake.sql(script, tables={"r": read})
    assert values(t, "kg")[:4] == [None, 10, 0, None if id == 3 else 20]


def test_anothers_change_of_columns_refuses_one_that_changes_them_too(lake):
    t = pairs(lake)
    read = t.scan(where="id = 2")
    lake.sql("ALTER TABLE t RENAME COLUMN kg TO old; ALTER TABLE t ADD COLUMN kg BIGINT")
    with pytest.raises(ll.IndeterminateError, match="statement 2"):
        lake.sql(f"ALTER TABLE t ADD COLUMN net INT; {CHANGES['update']}", tables={"r": read})


def test_the_commits_of_an_earlier_call_are_rivals(lake):
    read = pairs(lake).scan(where="id = 2")
    lake.sql(ZERO, tables={"r": read})
    with pytest.raises(ll.ConflictError):
        lake.sql(CHANGES["update"], tables={"r": read})
