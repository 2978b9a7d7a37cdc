"""Views and namespaces, in SQL and in Python."""

import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import ledgerline as ll
import pytest
from conftest import SCHEMA, rows, run_json
from gateway import s3_error


def found(source: Any, query: str, **inputs: Any) -> list[tuple[Any, ...]]:
    answer = source.sql(query, **inputs).to_arrow()
    return sorted(zip(*(column.to_pylist() for column in answer.columns), strict=True))


@pytest.fixture
def lake(folder: Path) -> ll.Lake:
    lake = ll.open(folder)
    lake.create_table("t", SCHEMA, key=["id"]).append(rows(1, 2, 3))
    lake.sql("CREATE VIEW v AS SELECT * FROM t WHERE id > 1")
    return lake


def test_a_view_reads_its_tables_as_they_are(lake: ll.Lake) -> None:
    text = "SELECT id, 'é;' AS mark -- as written\n  FROM v WHERE (id < 9)"
    lake.sql(f"SELECT 'ü';\ncreate view w as {text} ; CREATE VIEW x (a, b) AS SELECT * FROM w")
    assert lake.view("w") == ll.View("w", 0, ["id", "mark"], {"ledgerline": text})
    lake.table("t").append(rows(4))
    assert found(lake, "SELECT a, b FROM x") == [(2, "é;"), (3, "é;"), (4, "é;")]
    assert found(lake, "SELECT v.id FROM v JOIN w AS o USING (id) WHERE o.id = ?", params=[3]) == [
        (3,)
    ]
    assert found(lake, "SELECT id FROM t WHERE id NOT IN (SELECT a FROM x)") == [(1,)]
    assert [row[0] for row in found(lake, "DESCRIBE x")] == ["a", "b"]
    lake.sql("ALTER TABLE t ADD COLUMN later INT")
    assert lake.sql("SELECT * FROM v").to_arrow().column_names == ["id", "depot", "kg"]


def test_writes_read_views(lake: ll.Lake) -> None:
    lake.sql("CREATE TABLE u AS SELECT * FROM v; INSERT INTO u SELECT id + 2, depot, kg FROM v")
    lake.sql("MERGE INTO u USING v ON u.id = v.id WHEN MATCHED THEN UPDATE SET kg = 0")
    lake.sql("DELETE FROM u WHERE id = (SELECT max(id) FROM v)")
    assert found(lake, "SELECT id, kg FROM u") == [(2, 0), (4, 20), (5, 30)]
    lake.sql("UPDATE t SET kg = (SELECT sum(kg) FROM v) WHERE id = 2")
    with lake.transaction() as tx:
        tx.sql("INSERT INTO t (id) VALUES (7)")
        assert found(tx, "SELECT id FROM v") == [(2,), (3,), (7,)]
    lake.sql("BEGIN; DELETE FROM t WHERE id IN (SELECT id FROM v WHERE kg < 40); COMMIT")
    assert found(lake, "SELECT id FROM t") == [(1,), (2,), (7,)]
    once = {"writer": "job", "sequence": 1}
    for _ in range(2):
        lake.sql("INSERT INTO u SELECT * FROM v", **once)
    assert found(lake, "SELECT count(*) FROM u") == [(5,)]


def test_a_serializable_transaction_minds_what_it_read_through_a_view(lake: ll.Lake) -> None:
    lake.sql("CREATE TABLE u (n BIGINT)")
    with pytest.raises(ll.ConflictError), lake.transaction("serializable") as tx:
        tx.sql("INSERT INTO u SELECT count(*) FROM v")
        lake.table("t").append(rows(4))


def test_no_name_of_a_statement_is_taken_for_one_within_a_view(lake: ll.Lake) -> None:
    assert found(lake, "WITH t AS (SELECT 9 AS id) SELECT id FROM v") == [(2,), (3,)]
    assert found(lake, "WITH v AS (SELECT id + 1 AS id FROM v) SELECT v.id FROM v") == [(3,), (4,)]
    assert found(lake, "WITH t AS (SELECT 9 AS id) SELECT min(id) FROM default.t") == [(1,)]
    counting = "WITH RECURSIVE t AS (SELECT 1 AS id UNION ALL SELECT id + 1 FROM t WHERE id < 2)"
    lake.sql(f"CREATE VIEW r AS {counting} SELECT id FROM t JOIN v USING (id)")
    assert found(lake, f"{counting} SELECT t.id, a.id, b.id FROM t, r a, r b") == [
        (1, 2, 2),
        (2, 2, 2),
    ]
    frame = {"id": [9]}
    assert found(lake, "SELECT id FROM v", tables={"v": frame}) == [(9,)]
    for query in "SELECT id FROM v", "SELECT id FROM default.t":
        with pytest.raises(ll.InvalidInputError, match="give the frame another name"):
            lake.sql(query, tables={"t": frame})
    lake.sql("CREATE VIEW k AS SELECT kg FROM t; CREATE TABLE u AS SELECT 5.0 AS kg")
    lake.sql("ALTER TABLE t DROP COLUMN kg")
    with pytest.raises(ll.InvalidInputError, match="no longer fits"):
        lake.sql("SELECT * FROM u WHERE kg IN (SELECT kg FROM k)")


def test_nothing_takes_a_view_for_a_table(lake: ll.Lake, folder: Path) -> None:
    assert (lake.tables(), lake.views(), lake.snapshot().versions) == (["t"], ["v"], {"t": 1})
    for handle in lake, ll.open(folder):
        for call in (
            lambda it: it.table("v"),
            lambda it: it.snapshot().table("v"),
            lambda it: it.snapshot(["v"]).table("v"),
            lambda it: it.transaction().table("v"),
            lambda it: it.drop_table("v"),
            lambda it: it.rename_table("v", "w"),
            lambda it: it.sql("INSERT INTO v SELECT * FROM t"),
            lambda it: it.sql("UPDATE v SET kg = 1"),
            lambda it: it.sql("DELETE FROM v"),
            lambda it: it.sql("BEGIN; SELECT * FROM t; INSERT INTO v (id) VALUES (1); COMMIT"),
            lambda it: it.sql("ALTER TABLE v ADD COLUMN c INT"),
            lambda it: it.sql("DROP TABLE IF EXISTS v"),
        ):
            with pytest.raises(ll.NotFoundError, match="is a view"):
                call(handle)
    for call in (
        lambda: lake.create_table("v", SCHEMA),
        lambda: lake.create_table("v", SCHEMA, exist_ok=True),
        lambda: lake.create_table("v", SCHEMA, replace=True),
        lambda: lake.create_view("t", "SELECT 1 AS a", replace=True),
        lambda: lake.rename_table("t", "v"),
    ):
        with pytest.raises(ll.AlreadyExistsError):
            call()
    for call in (lambda: lake.drop_view("t"), lambda: lake.view("t")):
        with pytest.raises(ll.NotFoundError, match="is a table"):
            call()

    time.sleep(0.01)
    then = datetime.now(UTC)
    lake.drop_view("v")
    with pytest.raises(ll.NotFoundError, match="is a view"):
        lake.create_table("v", SCHEMA).scan(as_of=then)


@pytest.mark.parametrize(
    ("statement", "problem"),
    [
        ("CREATE OR REPLACE VIEW v AS SELECT * FROM v", "read itself"),
        ("CREATE VIEW w AS SELECT nothing FROM t", "nothing"),
        ("CREATE VIEW w AS SELECT $1 AS a", r"\$1"),
        ("CREATE VIEW w (a) AS SELECT * FROM t", "column"),
        ("CREATE VIEW w (a, b) AS SELECT unnest({a: id, b: kg}) FROM t", "unnest a struct"),
        ("CREATE MATERIALIZED VIEW w AS SELECT 1", "not supported"),
        ("BEGIN; CREATE VIEW w AS SELECT 1; COMMIT", "within a transaction"),
        ("SELECT * FROM v VERSION AS OF 0", "no AS OF"),
        ("DROP VIEW v CASCADE", "not supported"),
    ],
)
def test_what_is_refused(lake: ll.Lake, statement: str, problem: str) -> None:
    with pytest.raises(ll.InvalidInputError, match=problem):
        lake.sql(statement)
    assert (lake.views(), lake.view("v").version) == (["v"], 0)


def test_views_that_would_have_no_end_are_refused(lake: ll.Lake) -> None:
    lake.sql("CREATE VIEW w AS SELECT * FROM v; DROP VIEW v")
    lake.rename_view("w", "v")
    with pytest.raises(ll.InvalidInputError, match="reads itself"):
        lake.sql("SELECT * FROM v")
    lake.create_view("d0", "SELECT id FROM t")
    with pytest.raises(ll.InvalidInputError, match="spelt out"):
        for n in range(12):
            lake.create_view(f"d{n + 1}", f"SELECT id FROM d{n} UNION ALL SELECT id FROM d{n}")


def test_a_view_shares_snapshots_pins_backups_and_undrop(lake: ll.Lake, tmp_path: Path) -> None:
    snapshot, query = lake.snapshot(), "SELECT id FROM v"
    snapshot.pin("audit")
    time.sleep(0.01)
    then = datetime.now(UTC)
    lake.table("t").append(rows(4))
    lake.create_view("v", "SELECT id FROM t WHERE id <> 2", replace=True)
    assert lake.view("v", version=0).columns == ["id", "depot", "kg"]
    lake.sql("DROP VIEW v; DROP VIEW IF EXISTS v")
    lake.vacuum(full=True)
    for old in snapshot, lake.snapshot(pin="audit"), lake.snapshot(as_of=then):
        assert found(old, query) == [(2,), (3,)]
    assert [(it.name, it.kind) for it in lake.dropped()] == [("v", "view")]
    with pytest.raises(ll.NotFoundError):
        lake.undrop_table("v")
    run_json("--lake", lake.uri, "undrop", "v")
    run_json("--lake", lake.uri, "maintain", "--once")
    lake.backup(tmp_path / "copy")
    for place in lake, ll.open(tmp_path / "copy"):
        assert (found(place, query), place.views()) == ([(1,), (3,), (4,)], ["v"])
        place.verify()


def test_a_repair_knows_a_view_whose_creation_the_lake_has_lost(
    lake: ll.Lake, folder: Path
) -> None:
    lake.create_view("w", "SELECT id FROM v")
    lake.vacuum()
    lake.close()
    segments = sorted((folder / "lake/log").glob("*/*"), key=lambda it: it.name)
    for segment in segments[2:]:
        segment.unlink()
    ll.open(folder).repair()
    mended = ll.open(folder)
    assert (mended.tables(), mended.views()) == (["t"], ["v", "w"])
    assert found(mended, "SELECT id FROM w") == [(2,), (3,)]


def test_a_repair_takes_a_view_back_to_the_text_that_is_left(lake: ll.Lake, folder: Path) -> None:
    kept = set(folder.glob("tables/*/log/*/*"))
    lake.create_view("v", "SELECT 9 AS id", replace=True)
    lake.close()
    for segment in set(folder.glob("tables/*/log/*/*")) - kept:
        segment.unlink()
    with pytest.raises(ll.CorruptError):
        ll.open(folder).sql("SELECT id FROM v")
    ll.open(folder).repair()
    assert found(ll.open(folder), "SELECT id FROM v") == [(2,), (3,)]


@pytest.mark.parametrize("has_relay", [False, True])
def test_a_reader_that_may_not_write_follows_views_and_replaces(
    uri: str, proxy: Any, relay: Any, has_relay: bool
) -> None:
    def read_only(method: str, _: str, forward: Any) -> Any:
        return forward() if method in ("GET", "HEAD") else s3_error(403, "AccessDenied")

    lake = ll.open(uri)
    lake.sql("CREATE TABLE t AS SELECT 1 AS a, 2 AS b; CREATE VIEW v AS SELECT * FROM t")
    if has_relay:
        relay()
    reader = ll.open(uri, storage_options=proxy(read_only))
    for statement, expected in {
        "SELECT 1": [(1, 2)],
        "CREATE OR REPLACE TABLE t AS SELECT 4 AS b, 3 AS a": [(3, 4)],
        "CREATE OR REPLACE VIEW v AS SELECT b FROM t": [(4,)],
        "DROP VIEW v; CREATE TABLE v AS SELECT 5 AS c": [(5,)],
        "DROP TABLE v; CREATE VIEW v AS SELECT * FROM t VERSION AS OF 1": [(1, 2)],
    }.items():
        lake.sql(statement)
        assert found(reader, "SELECT * FROM v") == expected, statement
    for write in "CREATE OR REPLACE VIEW v AS SELECT 6 AS a", "CREATE OR REPLACE TABLE t (a INT)":
        with pytest.raises(ll.InvalidInputError):
            reader.sql(write)
    assert found(lake, "SELECT v.a, t.b FROM v, t") == [(1, 4)]


def test_namespaces(lake: ll.Lake) -> None:
    lake.sql("""
        CREATE SCHEMA sales; CREATE SCHEMA IF NOT EXISTS sales;
        CREATE TABLE sales.eu.orders (id BIGINT PRIMARY KEY, kg DOUBLE);
        INSERT INTO sales.eu.orders SELECT id, kg FROM default.t;
        UPDATE sales.eu.orders SET kg = orders.kg + 1 WHERE orders.id = 1;
        MERGE INTO sales.eu.orders USING default.v ON orders.id = v.id AND v.id = 3
            WHEN MATCHED THEN DELETE;
        ALTER TABLE sales.eu.orders RENAME TO sales.orders;
        CREATE VIEW sales.light AS SELECT orders.id FROM sales.orders WHERE kg < 15
    """)
    assert (lake.tables(), lake.views()) == (["sales.orders", "t"], ["sales.light", "v"])
    assert found(lake, 'SELECT * FROM "sales.orders"') == [(1, 11), (2, 20)]
    assert found(lake, "SELECT light.id FROM sales.light") == [(1,)]
    assert found(lake, "SELECT count(*) FROM sales.orders VERSION AS OF 1") == [(3,)]
    assert len(found(lake, "DESCRIBE sales.orders")) == 2
    assert (
        found(lake, "SHOW SCHEMAS")
        == [(it,) for it in lake.namespaces()]
        == [("default",), ("sales",)]
    )
    assert found(lake, "SHOW VIEWS") == [("sales.light",), ("v",)]
    listed = (
        "SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'sales'"
    )
    assert found(lake, listed) == [("light", "VIEW"), ("orders", "BASE TABLE")]
    lake.sql("DROP TABLE sales.orders")
    with pytest.raises(ll.AlreadyExistsError, match="not empty"):
        lake.sql("DROP SCHEMA sales")
    lake.sql("DROP VIEW sales.light; DROP SCHEMA sales; DROP SCHEMA IF EXISTS sales")
    assert lake.namespaces() == ["default"]


def test_tables_of_one_name_are_told_apart_by_their_namespaces(lake: ll.Lake) -> None:
    lake.sql("CREATE TABLE a.t AS SELECT 3 AS id; CREATE TABLE b.t AS SELECT id + 1 AS id FROM v")
    for query, expected in {
        "SELECT a.t.id, b.t.id + 0 FROM a.t, b.t": [(3, 3), (3, 4)],
        "SELECT b.t.* FROM a.t JOIN b.t ON a.t.id < b.t.id": [(4,)],
        "SELECT id FROM b.t WHERE EXISTS (SELECT 1 FROM a.t WHERE a.t.id = b.t.id)": [(3,)],
        "SELECT id FROM b.t WHERE EXISTS (SELECT 1 FROM t WHERE default.t.id = b.t.id)": [(3,)],
        "SELECT id FROM b.t WHERE EXISTS (SELECT 1 FROM v AS t WHERE kg / 10 = b.t.id)": [(3,)],
        "SELECT t.id FROM b.t WHERE t.id NOT IN (SELECT t.id FROM a.t)": [(4,)],
    }.items():
        lake.create_view("w", query, replace=True)
        assert found(lake, query) == found(lake, "SELECT * FROM w") == expected, query
    with pytest.raises(ll.InvalidInputError, match="give them aliases"):
        lake.sql("DELETE FROM b.t WHERE EXISTS (SELECT 1 FROM a.t WHERE t.id = b.t.id)")
    merge = "MERGE INTO b.t USING a.t ON a.t.id = b.t.id WHEN NOT MATCHED THEN INSERT VALUES (3)"
    for statement, left in {
        "UPDATE b.t SET id = b.t.id + a.t.id FROM a.t WHERE a.t.id < b.t.id": [3, 7],
        "DELETE FROM b.t WHERE EXISTS (SELECT 1 FROM a.t WHERE a.t.id = b.t.id)": [7],
        merge: [3, 7],
        "DELETE FROM b.t USING a.t WHERE a.t.id = b.t.id": [7],
    }.items():
        lake.sql(statement)
        assert found(lake, "SELECT * FROM b.t") == [(it,) for it in left], statement
    lake.sql("ALTER TABLE a.t RENAME TO z; ALTER TABLE b.t RENAME TO default.z")
    assert lake.tables() == ["a.z", "t", "z"]


@pytest.mark.parametrize(
    ("source", "condition", "expected"),
    [
        ("s.us.t", '"s.us".t.id = "s.eu".t.id', [2]),
        ("s.us.t", "s.us.t.ids[1] = s.eu.t.id", [2]),
        ('"s.us.t"', "s.us.t.id = s.eu.t.id", [2]),
        ("s.us.t", "us.t.id = eu.t.id", None),
        ("s.us.t", "public.t.id = t.id", None),
        ("v", "nowhere.t.id = 2", None),
    ],
)
def test_no_part_of_a_path_is_passed_over(
    lake: ll.Lake, source: str, condition: str, expected: list[int] | None
) -> None:
    lake.sql("""CREATE TABLE s.eu.t AS SELECT id FROM t;
        CREATE TABLE s.us.t AS SELECT 2 AS id, [2] AS ids""")
    for target in "s.eu.t", '"s.eu.t"':
        rows = f"FROM {target} WHERE EXISTS (SELECT 1 FROM {source} WHERE {condition})"
        if expected is None:
            with pytest.raises(ll.InvalidInputError, match="No field named"):
                lake.sql(f"DELETE {rows}")
        else:
            assert found(lake, f"SELECT id {rows}") == [(it,) for it in expected]


def test_the_default_namespace_names_no_alias(lake: ll.Lake) -> None:
    lake.sql("DELETE FROM t WHERE EXISTS (SELECT 1 FROM v AS t WHERE kg / 10 = default.t.id)")
    assert found(lake, "SELECT default.t.id FROM t") == [(1,)]


def test_a_struct_is_not_taken_for_a_table_of_its_name(lake: ll.Lake) -> None:
    lake.sql("""CREATE TABLE customer AS SELECT 2 AS id, [2] AS ids;
        CREATE TABLE a.orders AS SELECT {id: id, ids: [id], t: {id: -id}} AS customer FROM t""")
    for query, expected in {
        "SELECT o.customer.id FROM a.orders o, customer": [1, 2, 3],
        "SELECT a.orders.customer.ids[1] FROM a.orders, customer": [1, 2, 3],
        "SELECT o.customer.t.id FROM a.orders o, t WHERE t.id = 1": [-3, -2, -1],
        "SELECT customer.t.id FROM a.orders, t WHERE t.id = 1": [-3, -2, -1],
        "SELECT count(*) FROM a.orders o JOIN customer ON o.customer.id = customer.id": [1],
        """SELECT o.customer.id FROM a.orders o, customer GROUP BY o.customer.id
            ORDER BY o.customer.id DESC LIMIT 1""": [3],
    }.items():
        lake.create_view("w", query, replace=True)
        assert found(lake, query) == found(lake, "SELECT * FROM w") == [(it,) for it in expected]
    lake.sql("DELETE FROM a.orders USING customer WHERE orders.customer.id = customer.id")
    assert found(lake, "SELECT customer.id FROM a.orders") == [(1,), (3,)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT x, y FROM s AS z (x, y)",
        "SELECT x, y FROM (s CROSS JOIN (SELECT 5) AS other) AS z (x, y, k)",
        "SELECT 1 AS x, 2 AS y UNION SELECT * FROM s TIMESTAMP AS OF now()",
    ],
)
def test_columns_that_go_by_place_keep_their_values(lake: ll.Lake, query: str) -> None:
    lake.sql(f"""CREATE TABLE s AS SELECT 1 AS a, 2 AS b; CREATE VIEW w AS {query};
        CREATE OR REPLACE TABLE s AS SELECT b, a FROM s""")
    assert found(lake, "SELECT x, y FROM w") == [(1, 2)]


def test_a_column_that_a_star_has_lost_is_not_taken_from_the_outer_query(lake: ll.Lake) -> None:
    lake.sql("""CREATE TABLE s AS SELECT 2 AS id;
        CREATE VIEW w AS SELECT id FROM t WHERE EXISTS (SELECT * FROM s WHERE id = t.id)""")
    assert found(lake, "SELECT * FROM w") == [(2,)]
    lake.sql("ALTER TABLE s RENAME COLUMN id TO other")
    with pytest.raises(ll.InvalidInputError, match="no longer fits"):
        lake.sql("SELECT * FROM w")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM s WHERE id * 10 = kg)",
        "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM a.inner WHERE id * 10 = kg)",
        "SELECT id FROM t WHERE (SELECT count(*) FROM s WHERE id * 10 = kg) > 0",
        "SELECT t.id FROM t, LATERAL (SELECT n FROM s WHERE id * 10 = kg) AS z",
        """WITH one AS (SELECT 1 AS k) SELECT id FROM t WHERE EXISTS (
            SELECT 1 FROM one, s TIMESTAMP AS OF now() WHERE id * 10 = kg)""",
    ],
)
def test_a_bare_name_does_not_pass_between_a_subquery_and_the_outer_query(
    lake: ll.Lake, query: str
) -> None:
    def change(columns: str) -> None:
        lake.sql(f"""CREATE OR REPLACE TABLE s AS SELECT {columns};
            CREATE OR REPLACE VIEW a.inner AS SELECT * FROM s""")

    change("2 AS id, 0 AS n")
    lake.sql(f"CREATE VIEW w AS {query}; CREATE VIEW x AS SELECT * FROM w")
    for columns in "2 AS other, 0 AS n", "2 AS id, 0 AS n, 20 AS kg":
        change(columns)
        for statement in "SELECT * FROM w", "DELETE FROM t WHERE id IN (SELECT id FROM x)":
            with pytest.raises(ll.InvalidInputError, match="no longer fits"):
                lake.sql(statement)
    change("'oslo' AS depot, 0 AS n, 2 AS id")
    assert found(lake, "SELECT * FROM x") == [(2,)]


def test_a_star_means_the_columns_that_it_meant(lake: ll.Lake) -> None:
    lake.sql("""CREATE TABLE s AS SELECT 1 AS a, 2 AS b; CREATE TABLE r AS SELECT * FROM s;
        CREATE VIEW named (x, y) AS SELECT * FROM s;
        CREATE VIEW once AS SELECT * FROM r UNION SELECT z.* FROM s AS z;
        CREATE VIEW doubled AS SELECT a * 2 AS a FROM s;
        CREATE OR REPLACE TABLE s AS SELECT b, a, c FROM s, (VALUES (1), (2)) AS more (c)""")
    assert found(lake, "SELECT DISTINCT x, y FROM named") == [(1, 2)]
    assert found(lake, "SELECT * FROM once") == [(1, 2)]
    lake.sql("ALTER TABLE s DROP COLUMN b")
    assert found(lake, "SELECT * FROM doubled") == [(2,), (2,)]
    with pytest.raises(ll.InvalidInputError, match="no longer fits"):
        found(lake, "SELECT * FROM named")
