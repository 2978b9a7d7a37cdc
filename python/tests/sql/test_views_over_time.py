"""A view whose tables change after it was saved, or whose text changes within a transaction."""

import ledgerline as ll
import pytest

TABLES = """
    CREATE TABLE loads (id BIGINT, depot TEXT, kg BIGINT, state TEXT, box STRUCT<a INT>);
    INSERT INTO loads (id, depot, kg, state) VALUES (1, 'oslo', 5, 'paid'), (2, 'oslo', 20, 'paid');
    CREATE TABLE fees (id BIGINT, depot TEXT, cents BIGINT, state TEXT, box STRUCT<a INT>);
    INSERT INTO fees (id, depot, cents, state)
    VALUES (1, 'oslo', 7, 'paid'), (2, 'oslo', 9, 'due')"""
PAID = """SELECT kg FROM loads o
    WHERE EXISTS (SELECT 1 FROM fees o WHERE o.cents < kg AND o.state = 'due')"""
NATURAL = "SELECT kg, cents FROM (SELECT id, depot, kg FROM loads) l NATURAL JOIN fees"
JOINED = "SELECT loads.state, loads.box.a, cents FROM loads JOIN fees USING (id)"


def found(source, query="SELECT * FROM v"):
    return sorted(
        (tuple(row.values()) for row in source.sql(query).to_arrow().to_pylist()), key=str
    )


@pytest.mark.parametrize(
    ("text", "change"),
    [
        (PAID, "ALTER TABLE fees DROP COLUMN state"),
        (PAID, "ALTER TABLE fees ADD COLUMN kg BIGINT"),
        (NATURAL, "ALTER TABLE fees RENAME COLUMN id TO load"),
        (
            "SELECT kg FROM loads NATURAL JOIN (SELECT id, 0 AS n FROM fees) f",
            "ALTER TABLE loads ADD COLUMN n BIGINT",
        ),
        (
            "SELECT length(depot) AS kg, count(*) AS n FROM loads GROUP BY kg, depot",
            "ALTER TABLE loads DROP COLUMN kg",
        ),
        (
            "SELECT -id AS kg FROM loads ORDER BY kg + 0 LIMIT 1",
            "ALTER TABLE loads DROP COLUMN kg",
        ),
    ],
)
def test_it_is_refused_once_a_name_would_be_bound_otherwise(lake, text, change):
    lake.sql(f"{TABLES}; CREATE VIEW v AS {text}; CREATE VIEW outer_view AS SELECT * FROM v")
    lake.sql(change)
    for name in "v", "outer_view":
        with pytest.raises(ll.InvalidInputError, match="no longer fits"):
            found(lake, f"SELECT * FROM {name}")


@pytest.mark.parametrize(
    ("text", "change"),
    [
        (JOINED, "ALTER TABLE fees DROP COLUMN state; ALTER TABLE fees DROP COLUMN box"),
        (JOINED, "ALTER TABLE fees ADD COLUMN a INT"),
        (PAID, "ALTER TABLE loads DROP COLUMN state"),
        (NATURAL, "ALTER TABLE fees DROP COLUMN state; ALTER TABLE fees ADD COLUMN note TEXT"),
        (NATURAL, "CREATE OR REPLACE TABLE fees AS SELECT cents, depot, id, 1 AS n FROM fees"),
        (
            "SELECT id FROM loads WHERE state = 'paid' UNION ALL SELECT cents FROM fees",
            "ALTER TABLE fees DROP COLUMN state",
        ),
        (
            """WITH paid AS (SELECT id, now() > '2001-01-01' AS ok FROM loads WHERE state = 'paid')
            SELECT cents, a.ok FROM paid a JOIN paid b USING (id) JOIN fees USING (id)
            WHERE cents IN (SELECT cents FROM fees)""",
            "ALTER TABLE fees DROP COLUMN state",
        ),
    ],
)
def test_it_is_read_as_before_while_its_names_are_bound_as_before(lake, text, change):
    lake.sql(f"{TABLES}; CREATE VIEW v AS {text}")
    before = found(lake)
    lake.sql(change)
    assert before and found(lake) == before


def test_a_star_over_a_version_means_the_columns_that_it_meant(lake):
    lake.sql("""CREATE TABLE b AS SELECT 2 AS kg, 200 AS km;
        CREATE VIEW v AS SELECT 1 AS kg, 100 AS km UNION ALL SELECT * FROM b VERSION AS OF 1;
        DROP TABLE b; CREATE TABLE b AS SELECT 200 AS km, 2 AS kg""")
    assert found(lake) == [(1, 100), (2, 200)]


def test_a_snapshots_view_has_no_versions_though_a_table_has_its_name_today(lake):
    lake.sql("CREATE VIEW v AS SELECT 1 AS n")
    snapshot = lake.snapshot()
    lake.sql("DROP VIEW v; CREATE TABLE v AS SELECT 2 AS n")
    with pytest.raises(ll.InvalidInputError, match="takes no AS OF"):
        found(snapshot, "SELECT * FROM v VERSION AS OF 1")


HEAVY = "CREATE OR REPLACE VIEW v AS SELECT id FROM loads WHERE kg > {}"
CHANGES = pytest.mark.parametrize(
    "change", [HEAVY.format(0), "DROP VIEW v", "DROP VIEW v; CREATE TABLE v AS SELECT 1 AS id"]
)


@pytest.fixture
def depot(lake):
    lake.sql(f"{TABLES}; CREATE TABLE archive (id BIGINT); {HEAVY.format(10)}")
    return lake


@CHANGES
def test_a_transaction_keeps_the_first_text_of_a_view(depot, change):
    with depot.transaction() as transaction:
        transaction.sql("INSERT INTO archive SELECT id FROM v")
        depot.sql(change)
        transaction.sql("DELETE FROM loads WHERE id IN (SELECT id FROM v)")
    assert found(depot, "SELECT id FROM archive") == [(2,)]
    assert found(depot, "SELECT id FROM loads") == [(1,)]


@CHANGES
def test_a_serializable_one_is_refused_once_its_view_has_changed(depot, change):
    transaction = depot.transaction("serializable")
    transaction.sql("INSERT INTO archive SELECT id FROM v")
    depot.sql(change)
    with pytest.raises((ll.ConflictError, ll.NotFoundError)):
        transaction.commit()
    assert found(depot, "SELECT id FROM archive") == []


def test_a_serializable_one_that_only_reads_one_table_through_a_view_is_not_refused(depot):
    with depot.transaction("serializable") as transaction:
        assert found(transaction) == [(2,)]
        depot.sql(f"DELETE FROM loads; {HEAVY.format(0)}")


def test_a_transaction_does_not_judge_later_rows_by_the_text_that_it_keeps(depot):
    depot.sql("CREATE VIEW w AS SELECT 1 AS id")
    transaction = ll.open(depot.uri).transaction()
    assert found(transaction, "SELECT * FROM w") == [(1,)]
    depot.sql("CREATE OR REPLACE VIEW w AS SELECT 3 AS id; INSERT INTO archive VALUES (3)")
    with pytest.raises(ll.ConflictError):
        transaction.sql("DELETE FROM archive WHERE id NOT IN (SELECT id FROM w)")
        transaction.commit()
    assert found(depot, "SELECT id FROM archive") == [(3,)]


def test_nor_earlier_rows_by_a_later_text(depot):
    transaction = depot.transaction()
    assert len(found(transaction, "SELECT id FROM loads")) == 2
    depot.sql(f"DELETE FROM loads WHERE id = 1; {HEAVY.format(0)}")
    transaction.sql("INSERT INTO archive SELECT id FROM v")
    with pytest.raises(ll.ConflictError):
        transaction.commit()


def test_a_snapshot_reads_no_version_of_a_table_that_it_lacks(lake):
    lake.sql("CREATE TABLE t AS SELECT 1 AS n; CREATE VIEW v AS SELECT * FROM t VERSION AS OF 1")
    assert found(lake.snapshot()) == [(1,)]
    with pytest.raises(ll.NotFoundError):
        found(lake.snapshot(["v"]))


def test_a_view_has_the_property_that_the_last_release_checks(lake, folder):
    lake.sql("""CREATE TABLE a AS SELECT 1 id, 2 kg; CREATE TABLE b AS SELECT 1 aid;
        CREATE VIEW v AS
        SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE aid = id AND kg > 1)""")
    logs = b"".join(segment.read_bytes() for segment in folder.glob("tables/*/log/*/*"))
    assert b'sql.bare-columns\xbf[7390558034506726573,[["aid"]]]' in logs
