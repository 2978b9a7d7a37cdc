"""No statement puts a key in a second row."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ledgerline as ll
import pytest

FIRST = [(1, 10), (2, 20)]
MERGE = "MERGE INTO t USING (VALUES {}) s (id, kg) ON {} "
INSERTS = "WHEN NOT MATCHED THEN INSERT *"


@pytest.fixture(autouse=True)
def t(lake):
    lake.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, kg BIGINT) AS VALUES (1, 10), (2, 20)")
    return lake.table("t")


def rows(table):
    return sorted(zip(*table.scan().to_arrow().to_pydict().values(), strict=True))


def duplicate(detail=""):
    return pytest.raises(ll.InvalidInputError, match=f"duplicate key.*{detail}")


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO t VALUES (3, 0), (1, 0)",
        "INSERT INTO t VALUES (3, 0), (3, 1)",
        "INSERT INTO t (id) VALUES (1.2)",
        "INSERT INTO t SELECT id + 1, 0 FROM t",
        "INSERT INTO t SELECT 3 + value % 20000, 0 FROM range(20001)",
        "INSERT OVERWRITE t SELECT 7, kg FROM t",
        "CREATE TABLE IF NOT EXISTS u (PRIMARY KEY (id)) AS SELECT 7 AS id FROM t",
        "BEGIN; INSERT INTO t VALUES (3, 0); INSERT INTO t VALUES (3, 1); COMMIT",
        "BEGIN; INSERT OR REPLACE INTO t VALUES (3, 0); INSERT INTO t VALUES (3, 1); COMMIT",
        "BEGIN; INSERT OVERWRITE t VALUES (3, 0); INSERT INTO t VALUES (3, 1); COMMIT",
        "BEGIN; INSERT INTO t VALUES (3, 0); UPDATE t SET id = 3 WHERE id = 1; COMMIT",
        "UPDATE t SET id = 2 WHERE id = 1",
        "UPDATE t SET id = 2",
        "UPDATE t SET id = 9",
        MERGE.format("(3, 0), (3, 1)", "t.id = s.id") + INSERTS,
        MERGE.format("(1, 0)", "t.kg = s.kg") + INSERTS,
        MERGE.format("(1, 0)", "t.id = s.id AND t.kg > 10") + INSERTS,
        MERGE.format("(1, 20)", "t.kg = s.kg") + "WHEN MATCHED THEN UPDATE SET *",
    ],
)
def test_a_statement_that_would_double_a_key_changes_nothing(lake, t, statement):
    with duplicate():
        lake.sql(statement)
    assert (rows(t), t.version(), lake.tables()) == (FIRST, 1, ["t"])


def test_a_tables_own_update_does_not_double_a_key(t):
    with duplicate("id = 2"):
        t.update({"id": "id + 1"}, where="id = 1")
    t.update({"id": "id + 1"})
    assert rows(t) == [(2, 10), (3, 20)]


@pytest.mark.parametrize(
    ("script", "expected"),
    [
        ("UPDATE t SET id = 3 - id", [(1, 20), (2, 10)]),
        ("INSERT OVERWRITE t VALUES (1, 0)", [(1, 0)]),
        ("INSERT INTO t SELECT * FROM t WHERE id > 2", FIRST),
        ("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 0)", [(1, 0), (2, 20)]),
        ("INSERT OVERWRITE t VALUES (3, 0); INSERT INTO t VALUES (1, 0)", [(1, 0), (3, 0)]),
        ("INSERT INTO t VALUES (3, 0); DELETE FROM t; INSERT INTO t VALUES (3, 1)", [(3, 1)]),
        ("INSERT INTO t VALUES (3, 0); INSERT OR REPLACE INTO t VALUES (3, 1)", [*FIRST, (3, 1)]),
    ],
)
@pytest.mark.parametrize("frame", ["{}", "BEGIN; {}; COMMIT"])
def test_a_key_that_is_free_again_may_be_written(lake, t, frame, script, expected):
    lake.sql(frame.format(script))
    assert rows(t) == expected


def test_an_insert_sees_changes_by_key_that_are_not_resolved(lake, t):
    t.upsert({"id": [3], "kg": [30]})
    t.delete(keys={"id": [1]})
    with duplicate("id = 3"):
        lake.sql("INSERT INTO t VALUES (3, 0)")
    lake.sql("INSERT INTO t VALUES (1, 0)")
    assert rows(t) == [(1, 0), (2, 20), (3, 30)]


def test_a_composite_key_is_doubled_only_as_a_whole(lake):
    lake.sql("CREATE TABLE u (id INT, depot TEXT, PRIMARY KEY (id, depot))")
    lake.sql("INSERT INTO u VALUES (1, 'oslo'), (2, 'rome'); INSERT INTO u VALUES (1, 'rome')")
    with duplicate("id = 2 and depot = rome"):
        lake.sql("INSERT INTO u VALUES (2, 'oslo'), (2, 'rome')")


def test_rows_that_an_append_gave_one_key_can_still_be_changed(lake, t):
    t.append({"id": [1], "kg": [11]})
    lake.sql(MERGE.format("(1, 5)", "t.id = s.id") + "WHEN MATCHED THEN UPDATE SET *")
    assert rows(t) == [(1, 5), (1, 5), (2, 20)]


RIVALS = {
    "insert": lambda lake, id: lake.sql(f"INSERT INTO t VALUES ({id}, 0), (3, 0), (9, 0)"),
    "large insert": lambda lake, id: lake.sql(
        f"INSERT INTO t SELECT {id} + value * 10, 0 FROM range(-3000, 3000)"
    ),
    "upsert": lambda lake, id: lake.table("t").upsert({"id": [id], "kg": [0]}),
    "append": lambda lake, id: lake.table("t").append({"id": [id], "kg": [0]}),
    "merge": lambda lake, id: lake.sql(MERGE.format(f"({id}, 0)", "t.id = s.id") + INSERTS),
    "update": lambda lake, id: lake.sql(f"UPDATE t SET id = {id}, kg = 0 WHERE id = 1"),
}


@pytest.mark.parametrize("isolation", ["write-serializable", "serializable"])
@pytest.mark.parametrize("rival", RIVALS)
def test_an_insert_conflicts_only_with_a_write_of_its_own_key(lake, t, rival, isolation):
    loser, bystander = lake.transaction(isolation), lake.transaction(isolation)
    loser.sql("INSERT INTO t VALUES (5, 50)")
    bystander.sql("INSERT INTO t VALUES (4, 40), (6, 60)")
    RIVALS[rival](lake, 5)
    with pytest.raises(ll.ConflictError, match="same key"):
        loser.commit()
    bystander.commit()
    assert [row for row in rows(t) if 4 <= row[0] <= 6] == [(4, 40), (5, 0), (6, 60)]


@pytest.mark.parametrize(
    "statement",
    [
        MERGE.format("(5, 0)", "t.id = s.id") + INSERTS,
        "UPDATE t SET id = 5 WHERE id = 1",
        "INSERT OVERWRITE t VALUES (5, 0)",
    ],
)
@pytest.mark.parametrize("insert_wins", [False, True])
def test_of_an_insert_and_another_write_of_its_key_one_is_refused(lake, t, statement, insert_wins):
    insert = "INSERT INTO t VALUES (5, 50)"
    loser = lake.transaction()
    loser.sql(statement if insert_wins else insert)
    lake.sql(insert if insert_wins else statement)
    with pytest.raises(ll.ConflictError):
        loser.commit()
    assert t.scan(where="id = 5").count() == 1


def test_an_insert_of_another_key_survives_a_racing_overwrite(lake, t):
    with lake.transaction() as job:
        job.sql("INSERT OVERWRITE t VALUES (3, 0), (4, 0)")
        lake.sql("INSERT INTO t VALUES (5, 50)")
    assert rows(t) == [(3, 0), (4, 0), (5, 50)]


def test_each_key_that_threads_race_to_insert_has_one_winner(folder, t):
    def insert(number):
        try:
            ll.open(folder).sql(f"INSERT INTO t VALUES ({3 + number // 4}, {number})")
        except ll.InvalidInputError:
            return None
        return 3 + number // 4, number

    with ThreadPoolExecutor(8) as pool:
        won = [row for row in pool.map(insert, range(32)) if row]
    assert [id for id, _ in won] == list(range(3, 11))
    assert rows(t) == FIRST + won


@pytest.mark.parametrize("by", ["bounds", "index"])
def test_an_insert_opens_no_file_that_cannot_hold_its_key(lake, t, by):
    t.append({"id": range(10, 200_010, 2), "kg": [0] * 100_000})
    if by == "index":
        t.compact()
    for file in t.scan().files():
        Path(file).unlink()
    id = 1001 if by == "index" else 5
    assert lake.sql(f"INSERT INTO t VALUES ({id}, 0)").to_arrow()["rows"].to_pylist() == [1]
