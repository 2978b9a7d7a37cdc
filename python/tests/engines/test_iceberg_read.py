"""PyIceberg, Polars and DuckDB return what a native scan does."""

import datetime as dt
import random
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from conftest import SCHEMA, ids, rows
from pyarrow.fs import FileSelector
from pyiceberg.exceptions import ForbiddenError, NoSuchTableError, RESTError, UnauthorizedError

from engines import IS_DUCKDB_1, READ_TOKEN, TOKEN, Catalog, by_id, racing


def test_every_kind_of_change_shows(catalog):
    table = catalog.lake.create_table("t", SCHEMA, key=["id"], partition_by=["depot"])
    catalog.check("t", table.scan())
    steps = [
        lambda: table.append(rows(*range(10))),
        lambda: table.append(rows(*range(10, 20), depot="bern")),
        lambda: table.delete("id in (3, 14)"),
        lambda: table.upsert(rows(5, 30, depot="riga")),
        lambda: table.append(rows(40, 41)),
        table.compact,
        lambda: table.delete("id in (7, 41)"),
        lambda: table.delete("depot = 'bern'"),
        lambda: table.rename_column("kg", "weight"),
        lambda: table.add_column(pa.field("kg", pa.string())),
        lambda: table.update({"kg": "'heavy'"}, where="id < 2"),
        lambda: table.restore(3),
        lambda: table.restore(2),
        catalog.restart,
        lambda: table.overwrite(rows(50), where="depot = 'oslo'"),
    ]
    for step in steps:
        step()
        catalog.check("t", table.scan())


def test_each_load_is_right_whatever_happened_since_the_last(catalog):
    table, dice = catalog.lake.create_table("t", SCHEMA, key=["id"]), random.Random(7)
    with Catalog(catalog.uri) as other:
        for _ in range(80):
            some = dice.sample(range(60), 5)
            match dice.randrange(8):
                case 0:
                    table.compact()
                case 1:
                    table.restore(dice.randint(0, table.version()))
                case 2 | 3:
                    table.delete(f"id between {some[0]} and {some[0] + 9}")
                case _:
                    table.upsert(rows(*some))
            if dice.random() < 0.4:
                found = dice.choice([catalog, other]).load("t").scan().to_arrow()
                assert (
                    found.sort_by("id").to_pylist()
                    == table.scan().to_arrow().sort_by("id").to_pylist()
                )


def test_a_served_snapshot_outlasts_a_late_put_and_a_restart(catalog):
    table = catalog.lake.create_table("t", SCHEMA)
    store = catalog.store()
    table.append(rows(1))
    catalog.load("t")
    listed = store.get_file_info(FileSelector(catalog.uri.removeprefix("s3://"), recursive=True))
    path = max(it.path for it in listed if it.base_name == "latest" and "/iceberg/" in it.path)
    late = store.open_input_stream(path).read()
    table.append(rows(2))
    served = catalog.load("t").metadata.current_snapshot_id
    with store.open_output_stream(path) as put:
        put.write(late)
    catalog.restart()
    for id in 3, 4, 5:
        table.append(rows(id))
    assert served in [it.snapshot_id for it in catalog.load("t").snapshots()]


def test_types_and_their_bounds(catalog):
    def row(n):
        when = dt.datetime(2027, 1, 1) + dt.timedelta(days=n)
        return {
            "id": n, "small": n, "ratio": n / 2, "price": Decimal(n) * 64 / 100, "ok": n > 0,
            "text": f"a rather long name, no. {n + 5}", "raw": bytes([n + 5]), "day": when.date(),
            "local": when, "seen": when.replace(tzinfo=dt.UTC), "maybe": n if n % 2 else None,
            "tags": [n, None], "place": {"x": n},
        }  # fmt: skip

    schema = pa.schema({
        "id": pa.int64(), "small": pa.int8(), "ratio": pa.float32(), "price": pa.decimal128(20, 2),
        "ok": pa.bool_(), "text": pa.string(), "raw": pa.binary(), "day": pa.date32(),
        "local": pa.timestamp("ms"), "seen": pa.timestamp("us", "UTC"), "maybe": pa.int32(),
        "tags": pa.list_(pa.int64()), "place": pa.struct({"x": pa.int32()}),
    })  # fmt: skip
    table = catalog.lake.create_table("t", schema)
    for group in [[-3, -2], [0], [2, 3]]:
        table.append(pa.Table.from_pylist([row(n) for n in group], schema))
    catalog.check("t", table.scan())
    for where in ["small < 0", "ratio > 1.0", "maybe is null", "maybe is not null", "maybe > 0"]:
        catalog.check("t", table.scan(where=where), where)
    filters = [
        "price > 1.28",
        "price < -1.28",
        "day = '2027-01-03'",
        "local > '2027-01-03T12:00:00'",
    ]
    for where in [*filters, "seen < '2026-12-30T00:00:00+00:00'"]:
        scan = catalog.load("t").scan(row_filter=where)
        assert (len(scan.plan_files()), len(scan.to_arrow())) == (1, 1), where


def test_imported_files_are_read_by_name_where_they_are_allowed(catalog, tmp_path):
    (tmp_path / "old").mkdir()
    pq.write_table(rows(1, 2, 3), tmp_path / "old/0.parquet")
    catalog.lake.import_files("t", tmp_path / "old")
    table = catalog.lake.table("t")
    table.rename_column("kg", "weight")
    table.delete("id = 2")
    with pytest.raises(RESTError, match="--allow-imports"):
        catalog.load("t")
    catalog.restart("--allow-imports", tmp_path / "old")
    found = catalog.duckdb().sql("SELECT id, weight FROM lake.default.t ORDER BY id").fetchall()
    assert found == [(1, 10.0), (3, 30.0)]
    table.add_column(pa.field("kg", pa.float64()))
    with pytest.raises(RESTError, match="would misread"):
        catalog.load("t")


def test_imported_files_are_read_after_columns_are_dropped_and_renamed(catalog):
    for expected in catalog.import_and_alter("t"):
        for engine, found in catalog.read("t").items():
            assert found == expected, engine


def appended(catalog, after):
    return ids(catalog.load("t").incremental_append_scan(from_snapshot_id_exclusive=after))


def test_an_incremental_read_has_each_append_once_whatever_came_between_loads(catalog):
    table, dice = catalog.lake.create_table("t", SCHEMA, key=["id"]), random.Random(3)
    table.append(rows(0))
    since = {catalog.load("t").current_snapshot().snapshot_id: []}
    with Catalog(catalog.uri) as other:
        for id in range(1, 120):
            match dice.randrange(12):
                case 0 | 1:
                    table.compact()
                case 2:
                    table.restore(dice.randint(1, table.version()))
                case 3 | 4:
                    table.delete(f"id between 1 and {id} and id >= {id - 5}")
                case 5:
                    table.upsert(rows(0, -id))
                case _:
                    table.append(rows(id))
                    for later in since.values():
                        later.append(id)
            if dice.random() < 0.1 and table.version() not in since:
                server, start = dice.choice([catalog, other]), dice.choice(list(since))
                assert appended(server, start) == since[start]
                since[table.version()] = []
    first = next(iter(since))
    catalog.forget("t")
    assert appended(catalog, None) == [0, *since[first]]


def test_an_incremental_read_fails_where_appends_are_unknown(catalog):
    limit = {"ledgerline.incremental-commits": "2"}
    table = catalog.lake.create_table("t", SCHEMA, properties=limit)
    for batch in [0, 1], [2, 3, 4], [5]:
        for id in batch:
            table.append(rows(id))
        catalog.check("t", table.scan())
    assert appended(catalog, 5) == [5]
    for start in None, 2:
        with pytest.raises(FileNotFoundError, match="these-appends-are-unknown"):
            appended(catalog, start)
    loaded = catalog.load("t")
    with pytest.raises(FileNotFoundError, match="not-a-version"):
        loaded.scan(snapshot_id=loaded.current_snapshot().parent_snapshot_id).to_arrow()


def test_a_type_that_iceberg_lacks_is_refused(catalog):
    catalog.lake.create_table("t", pa.schema({"id": pa.uint64()}))
    with pytest.raises(RESTError, match="Iceberg v2 lacks"):
        catalog.load("t")


def test_the_past_and_pins(catalog):
    lake = catalog.lake
    a, b = lake.create_table("a", SCHEMA), lake.create_table("b", SCHEMA)
    first = a.append(rows(1, 2))
    b.append(rows(3))
    lake.snapshot().pin("audit")
    a.delete("id = 1")
    a.rename_column("kg", "weight")
    b.append(rows(4))
    catalog.check("a", a.scan())
    catalog.check("a@v2", a.scan(version=2))
    catalog.check(f"a@{first.timestamp:%Y-%m-%dT%H:%M:%S.%fZ}", a.scan(version=1))
    catalog.check("a@pin-audit", a.scan(version=1))
    then = b.scan(version=1).to_arrow().to_pylist()
    lake.drop_table("b")
    assert catalog.load("b", "default@pin-audit").scan().to_arrow().to_pylist() == then
    with pytest.raises(NoSuchTableError):
        catalog.load("a@v99")
    db, recent = catalog.duckdb(), "HTTP 409" if IS_DUCKDB_1 else "time-in-the-name"
    for time, error in [(first.timestamp, recent), ("2020-01-01", "time-in-the-name")]:
        with pytest.raises(duckdb.Error, match=error):
            db.sql(f"FROM lake.default.a AT (TIMESTAMP => TIMESTAMPTZ '{time}')").fetchall()


def test_pyiceberg_lists_the_entries_of_manifests(catalog):
    table = catalog.lake.create_table("t", SCHEMA)
    table.append(rows(1, 2, 3))
    table.delete("id = 2")
    files = catalog.load("t").inspect.entries()["data_file"].to_pylist()
    assert {(0, 3), (1, 1)} <= {(file["content"], file["record_count"]) for file in files}


@pytest.mark.xfail(reason="they open the signpost", raises=FileNotFoundError, strict=True)
@pytest.mark.parametrize("listing", ["all_files", "all_manifests"])
def test_pyiceberg_lists_what_all_snapshots_hold(catalog, listing):
    catalog.lake.create_table("t", SCHEMA).append(rows(1))
    assert len(getattr(catalog.load("t").inspect, listing)()) > 0


def test_a_name_at_a_past_time_is_the_table_that_had_it(catalog):
    lake = catalog.lake
    lake.create_table("next", SCHEMA).append(rows(99))
    old = lake.create_table("rates", SCHEMA)
    then = f"{old.append(rows(1)).timestamp:%Y-%m-%dT%H:%M:%S.%fZ}"
    lake.drop_table("rates")
    lake.rename_table("next", "rates")
    catalog.check(f"rates@{then}", old.scan(version=1))
    assert [name for _, name in catalog.pyiceberg().list_tables((f"default@{then}",))] == [
        "next",
        "rates",
    ]


def test_a_load_has_every_acknowledged_commit(catalog):
    table = catalog.lake.create_table("t", SCHEMA)
    with racing(lambda n: table.append(rows(n))) as done:
        while len(done) < 20:
            acknowledged = set(done)
            assert acknowledged <= set(catalog.load("t").scan().to_arrow()["id"].to_pylist())


def test_engines_agree_with_a_scan_while_rows_change(catalog):
    table = catalog.lake.create_table("t", SCHEMA, key=["id"])
    table.append(rows(*range(100)))

    def change(n):
        table.upsert(rows(n, 100 + n, depot="bern"))
        table.compact() if n % 3 == 2 else table.delete(f"id = {99 - n}")

    def at(version):
        return by_id(table.scan(version=version).to_arrow())

    with racing(change) as done:
        while len(done) < 6:
            first, found, last = table.version(), catalog.read("t"), table.version()
            for engine, rows_found in found.items():
                assert rows_found in map(at, range(first, last + 1)), engine


def test_duckdb_reads_and_writes_a_table_that_is_newer_than_its_transaction(catalog):
    table, db = catalog.lake.create_table("t", SCHEMA), catalog.duckdb(TOKEN)
    table.append(rows(1))
    db.execute("BEGIN; SELECT now()").fetchall()
    table.append(rows(2))
    assert db.sql("SELECT id FROM lake.default.t ORDER BY id").fetchall() == [(1,), (2,)]
    db.execute("INSERT INTO lake.default.t VALUES (3, 'oslo', 1); COMMIT")
    assert ids(table.scan()) == [1, 2, 3]


def test_tokens(catalog):
    catalog.lake.create_table("t", SCHEMA)
    reader = catalog.pyiceberg(READ_TOKEN)
    assert reader.list_tables("default") == [("default", "t")]
    with pytest.raises(ForbiddenError):
        reader.drop_table("default.t")
    with pytest.raises(UnauthorizedError):
        catalog.pyiceberg("guess")
    assert requests.get(f"{catalog.url}/v1/namespaces/default/tables/t").status_code == 401
    assert 'status="403"' in requests.get(f"{catalog.url}/metrics").text


def test_an_engine_is_not_blamed_when_the_bucket_refuses_the_catalog(catalog, monkeypatch):
    catalog.lake.create_table("shipments", SCHEMA)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "hunter2")
    catalog.restart()
    url = f"{catalog.url}/v1/namespaces/default/tables/shipments"
    headers = {"Authorization": f"Bearer {TOKEN}"}
    commit = {"requirements": [], "updates": [{"action": "set-properties", "updates": {"a": "b"}}]}
    answers = requests.get(url, headers=headers), requests.post(url, json=commit, headers=headers)
    for answer in answers:
        assert (answer.status_code, "the bucket refused" in answer.text) == (503, True)


def test_an_engine_is_not_shown_an_imported_file_that_was_rewritten(catalog, tmp_path):
    (tmp_path / "old").mkdir()
    pq.write_table(rows(1, 2, 3), tmp_path / "old/0.parquet", compression="none")
    catalog.lake.import_files("t", tmp_path / "old")
    catalog.restart("--allow-imports", tmp_path / "old")
    catalog.load("t")
    pq.write_table(rows(7, 8, 9), tmp_path / "old/0.parquet", compression="none")
    with pytest.raises((RESTError, OSError)):
        catalog.load("t").scan().to_arrow()


def test_a_load_checks_every_imported_file_and_passes_one_that_was_only_touched(catalog, tmp_path):
    (tmp_path / "old").mkdir()
    paths = [tmp_path / f"old/{id:03}.parquet" for id in range(300)]
    for id, path in enumerate(paths):
        pq.write_table(pa.table({"id": [id]}), path, compression="none")
    catalog.lake.import_files("t", tmp_path / "old")
    catalog.restart("--allow-imports", tmp_path / "old")
    paths[0].touch()
    catalog.load("t")
    pq.write_table(pa.table({"id": [-1]}), paths[-1], compression="none")
    for _ in range(3):
        with pytest.raises(RESTError, match="changed since it was imported"):
            catalog.load("t")
    pq.write_table(pa.table({"id": [299]}), paths[-1], compression="none")
    assert catalog.load("t").scan().count() == 300


def test_an_engine_reads_an_imported_file_that_was_rewritten_since_its_load(catalog, tmp_path):
    """The wrong answer. The engine opens the file itself, and checks nothing."""
    (tmp_path / "old").mkdir()
    pq.write_table(rows(1, 2, 3), tmp_path / "old/0.parquet", compression="none")
    catalog.lake.import_files("t", tmp_path / "old")
    catalog.restart("--allow-imports", tmp_path / "old")
    engine = catalog.load("t")
    pq.write_table(rows(7, 8, 9), tmp_path / "old/0.parquet", compression="none")
    assert engine.scan().to_arrow()["id"].to_pylist() == [7, 8, 9]


def test_a_version_that_only_duckdb_has_loaded_begins_the_history(catalog):
    table = catalog.lake.create_table("t", SCHEMA)
    table.append(rows(1, 2))
    catalog.duckdb().sql("SELECT id FROM lake.default.t").fetchall()
    table.delete("id = 2")
    engine = catalog.load("t")
    assert (ids(engine.scan()), ids(engine.scan(snapshot_id=1))) == ([1], [1, 2])


@pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="it says to name the version")
def test_a_snapshot_from_before_a_replace_can_be_read(catalog):
    """PyIceberg binds a filter to the new columns, so it would find no row in the old files."""
    version = catalog.lake.create_table("t", SCHEMA).append(rows(1, 2)).version
    catalog.load("t")
    catalog.lake.sql("CREATE OR REPLACE TABLE t AS SELECT 9 AS id")
    assert ids(catalog.load(f"t@v{version}").scan("id = 2")) == [2]
    assert ids(catalog.load("t").scan("id = 2", snapshot_id=version)) == [2]
