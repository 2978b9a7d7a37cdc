"""What differs between DuckDB 1.5 and 2.0. `make test-engines` runs DuckDB's tests with 2.0 too."""

import contextlib
import time
from datetime import UTC, datetime

import duckdb
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, ids, rows, wait_until
from gateway import gateway

from engines import IS_DUCKDB_1, TOKEN, racing
from engines.test_iceberg_moments import begin, both, found


def test_duckdb_reads_and_writes_beside_a_stream(catalog):
    table, db = catalog.lake.create_table("t", SCHEMA), catalog.duckdb(TOKEN)
    with racing(lambda n: table.append(rows(n))) as done:
        for id in range(-1, -4, -1):
            begin(db)
            before = len(done)
            wait_until(lambda before=before: len(done) > before + 1)
            assert set(done) <= set(found(db, "t"))
            db.execute(f"INSERT INTO lake.default.t VALUES ({id}, 'oslo', 1)")
            assert id in found(db, "t")
            db.execute("COMMIT")
    assert ids(table.scan()) == [-3, -2, -1, *done]


def test_duckdb_sees_no_half_of_a_transaction_without_its_metadata_log(catalog):
    for name in "ab":
        catalog.lake.create_table(name, SCHEMA)
    both(catalog.lake, 0)
    db = catalog.duckdb().execute("SET iceberg_use_metadata_log = false")
    begin(db)
    assert found(db, "a") == [0]
    both(catalog.lake, 1)
    if IS_DUCKDB_1:
        assert found(db, "b") == [0]
    else:
        with pytest.raises(duckdb.Error, match="iceberg_use_metadata_log-to-true"):
            found(db, "b")


def test_duckdb_takes_a_named_version_that_is_newer_than_its_transaction(catalog):
    table, db = catalog.lake.create_table("t", SCHEMA), catalog.duckdb()
    begin(db)
    table.append(rows(1))
    assert found(db, '"t@v1"') == [1]


@pytest.mark.parametrize("table", ["a", "b"], ids=["latest", "held_back"])
def test_duckdbs_insert_of_a_missing_row_doubles_none(catalog, table):
    for name in "ab":
        catalog.lake.create_table(name, SCHEMA).append(rows(0))
    db = catalog.duckdb(TOKEN)
    begin(db)
    if table == "b":
        both(catalog.lake, 1)
        catalog.load(table).upsert(rows(7), ["id"])
    db.execute(f"""INSERT INTO lake.default.{table} SELECT 7, 'bern', 1
                   WHERE NOT EXISTS (FROM lake.default.{table} WHERE id = 7)""")
    if table == "a":
        catalog.load(table).upsert(rows(7), ["id"])
    with pytest.raises(duckdb.Error):
        db.execute("COMMIT")
    assert ids(catalog.lake.table(table).scan(where="id = 7")) == [7]


@pytest.mark.parametrize("columns", ["*", "count(*)"])
def test_duckdb_at_a_recent_time_is_refused_and_reads_no_frame(catalog, columns):
    table, db = catalog.lake.create_table("shipments", SCHEMA), catalog.duckdb()
    table.append(rows(1, 2, 3))
    then = datetime.now(UTC)
    time.sleep(0.002)
    last = table.delete("id > 1").timestamp
    shipments = db.sql("FROM lake.default.shipments").df()
    past = "SELECT {} FROM lake.default.shipments AT (TIMESTAMP => TIMESTAMPTZ '{}')"
    for _ in range(2):
        with pytest.raises(duckdb.Error, match="HTTP 409" if IS_DUCKDB_1 else "time-in-the-name"):
            db.execute(past.format(columns, then)).fetchall()
    assert db.execute(past.format("id", last)).fetchall() == [(1,)]
    assert len(shipments) == 1


def test_duckdb_reads_no_frame_for_a_time_though_it_has_loaded_other_tables_since(catalog):
    table = catalog.lake.create_table("t", SCHEMA)
    catalog.lake.create_table("empty", SCHEMA)
    catalog.lake.create_table("other.u", SCHEMA).append(rows(1))
    then = table.append(rows(1)).timestamp
    time.sleep(0.002)
    table.append(rows(2))
    t = rows(9)  # noqa: F841
    for other in "default.empty", "other.u":
        with pytest.raises(duckdb.Error, match="HTTP 409" if IS_DUCKDB_1 else "time-in-the-name"):
            catalog.duckdb().execute(f"""
                SELECT t.id FROM lake.default.t, lake.{other}
                UNION ALL SELECT id FROM lake.default.t AT (TIMESTAMP => TIMESTAMPTZ '{then}')""")


def test_duckdb_finds_frames_and_makes_tables_after_a_load(catalog):
    """DuckDB 1.5 asks about the namespace at each of these, as after a time that it misses."""
    for name in "ab":
        catalog.lake.create_table(name, SCHEMA).append(rows(0))
    db, frame = catalog.duckdb(TOKEN, ", STAGE_CREATE_TABLES false"), rows(1)
    db.execute("CREATE TABLE lake.default.copy AS FROM lake.default.a")
    db.execute("INSERT INTO lake.default.copy FROM lake.default.b")
    db.execute("CREATE SCHEMA IF NOT EXISTS lake.default")
    db.execute("FROM lake.default.a; CREATE SCHEMA IF NOT EXISTS lake.other")
    db.execute("FROM lake.default.a; CREATE SCHEMA IF NOT EXISTS lake.other")
    db.execute("FROM lake.default.a; CREATE TABLE IF NOT EXISTS lake.default.new (id long)")
    db.execute("USE lake.default")
    for _ in range(2):
        db.execute("BEGIN; INSERT INTO a FROM frame; INSERT INTO b FROM frame; COMMIT")
        catalog.restart()
    assert found(db, "a") == found(db, "b") == [0, *frame["id"].to_pylist() * 2]


@pytest.mark.skipif(not IS_DUCKDB_1, reason="only 1.5 takes a time that it misses for no table")
def test_what_the_guard_of_duckdb_1s_misses_costs(catalog):
    catalog.lake.create_table("t", SCHEMA).append(rows(1))
    db = catalog.duckdb(TOKEN)
    found(db, "t")
    with pytest.raises(duckdb.Error, match="HTTP 409"):
        db.execute("CREATE SCHEMA IF NOT EXISTS lake.default")
    db.execute("CREATE SCHEMA IF NOT EXISTS lake.default")


@pytest.mark.xfail(IS_DUCKDB_1, strict=True, raises=AssertionError, reason="it reads the frame's 9")
def test_duckdb_1_reads_no_frame_for_a_time_after_a_true_miss(catalog):
    table, db = catalog.lake.create_table("t", SCHEMA), catalog.duckdb(TOKEN)
    table.append(rows(1))
    then = datetime.now(UTC)
    time.sleep(0.002)
    table.append(rows(2))
    found(db, "t")
    t = rows(9)  # noqa: F841
    db.execute("DROP TABLE IF EXISTS lake.default.missing")
    past = f"SELECT id FROM lake.default.t AT (TIMESTAMP => TIMESTAMPTZ '{then}')"
    with contextlib.suppress(duckdb.Error):
        assert db.execute(past).fetchall() == [(1,)]


@pytest.mark.skipif(not IS_DUCKDB_1, reason="only 1.5 takes a time that it misses for no table")
def test_duckdb_1_reads_no_frame_for_a_time_though_another_cursor_is_refused_first(catalog):
    """Cursors share a client's id."""
    table, t = catalog.lake.create_table("t", SCHEMA), rows(9)  # noqa: F841
    then = table.append(rows(1)).timestamp
    time.sleep(0.002)
    table.append(rows(2))
    past, others = f"SELECT id FROM lake.default.t AT (TIMESTAMP => TIMESTAMPTZ '{then}')", []

    def let_another_go_first(method, path, forward):
        if path.endswith("/namespaces/default") and others:
            with contextlib.suppress(duckdb.Error):
                others.pop().execute(past)
        return forward()

    with gateway(catalog.url, let_another_go_first) as catalog.url:
        db = catalog.duckdb()
        others.append(db.cursor())
        with pytest.raises(duckdb.Error, match="HTTP 409"):
            db.execute(past)
    assert not others


@pytest.mark.parametrize(
    "name",
    [
        '"default@pin-clsoe".t',
        '"default@pin-empty".t',
        '"default@2020-01-01T00:00:00Z".t',
        '"default@2027-01-10".t',
        '"default@v99".t',
        '"other@v1".t',
    ],
)
def test_duckdb_reads_no_frame_for_a_past_that_is_missing_and_goes_on(catalog, name):
    catalog.lake.create_table("u", SCHEMA)
    catalog.lake.snapshot().pin("empty")
    catalog.lake.create_table("t", SCHEMA).append(rows(1))
    db, t = catalog.duckdb(), rows(9)  # noqa: F841
    for _ in range(2):
        with pytest.raises(duckdb.Error, match="400"):
            db.execute(f"SELECT id FROM lake.{name}")
    assert ("default", "t") in db.execute("SELECT schema, name FROM (SHOW ALL TABLES)").fetchall()
    with pytest.raises(duckdb.CatalogException, match="does not exist"):
        db.execute("FROM misspelt")


def test_a_missing_pin_is_not_taken_for_a_rename(catalog):
    table, db = catalog.lake.create_table("t", SCHEMA), catalog.duckdb(TOKEN)
    with pytest.raises(duckdb.Error, match="names no table"):
        db.execute('FROM lake."default@pin-clsoe".t')
    db.execute("INSERT INTO lake.default.t VALUES (1, 'oslo', 10)")
    assert ids(table.scan()) == [1]


def test_duckdb_reads_a_late_pin_and_names_that_have_dots(catalog):
    saved = catalog.lake.create_table("t", SCHEMA).append(rows(1)).timestamp
    db, t = catalog.duckdb(), rows(9)  # noqa: F841
    with pytest.raises(duckdb.Error, match="names no table"):
        db.execute('FROM lake."default@pin-close.2027".t')
    catalog.lake.snapshot().pin("close.2027")
    for when in "pin-close.2027", saved.isoformat(), str(saved), str(saved).replace(".", ","):
        assert db.execute(f'SELECT id FROM lake."default@{when}".t').fetchall() == [(1,)]


def test_duckdb_reads_a_frame_in_place_of_any_table_that_it_misses():
    """With no Ledgerline."""
    shipments = rows(9)  # noqa: F841
    assert duckdb.connect().execute("SELECT id FROM memory.main.shipments").fetchall() == [(9,)]


def test_duckdbs_create_table_as_leaves_an_empty_table_if_it_fails(catalog):
    """It creates the table by a request of its own, before it runs the query."""
    db = catalog.duckdb(TOKEN, ", STAGE_CREATE_TABLES false")
    with pytest.raises(duckdb.Error, match="broken"):
        db.execute("""CREATE TABLE lake.default.t AS
                      SELECT if(range < 99999, range, error('broken')) id FROM range(100000)""")
    assert catalog.lake.table("t").version() == 0


@pytest.mark.skipif(IS_DUCKDB_1, reason="1.5 may stage no table")
def test_duckdb_2_stages_a_table_and_saves_all_or_nothing(catalog):
    table, db = catalog.lake.create_table("a", SCHEMA), catalog.duckdb(TOKEN)
    with pytest.raises(duckdb.Error, match="broken"):
        db.execute("CREATE TABLE lake.default.t AS SELECT error('broken')::long id FROM range(9)")
    with pytest.raises(duckdb.Error, match="atomically"):
        db.execute("""BEGIN; INSERT INTO lake.default.a VALUES (1, 'oslo', 1);
                      CREATE TABLE lake.default.t AS SELECT 1 AS id; COMMIT""")
    assert (catalog.lake.tables(), table.version()) == (["a"], 0)
    catalog.duckdb(TOKEN).execute("CREATE TABLE lake.default.t AS SELECT 1 AS id")
    assert ids(catalog.lake.table("t").scan()) == [1]


@pytest.mark.xfail(not IS_DUCKDB_1, strict=True, raises=duckdb.Error, reason="an internal error")
def test_duckdb_reads_a_member_of_a_struct_that_an_imported_file_lacks(catalog, tmp_path):
    catalog.lake.sql("CREATE TABLE t (id bigint, s struct<x bigint, y bigint>)")
    catalog.lake.table("t").append([{"id": 2, "s": {"x": 5, "y": 6}}])
    pq.write_table(rows(1).select(["id"]), tmp_path / "old.parquet")
    catalog.lake.import_files("t", [tmp_path / "old.parquet"])
    catalog.restart("--allow-imports", tmp_path)
    members = catalog.duckdb().execute("SELECT id, s.x FROM lake.default.t").fetchall()
    assert sorted(members) == [(1, None), (2, 5)]
