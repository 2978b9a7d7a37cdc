"""`ledgerline export`, read by engines with no catalog."""

import shutil
import subprocess
import threading
import time
from pathlib import Path

import duckdb
import duckdb_extensions
import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, UPLOADING, command, rows, run_json, wait_until
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.table import StaticTable

from engines import ROOT, by_id, racing
from engines.test_trino import start_trino_with


def export(uri, *arguments):
    return run_json("--lake", uri, "export", *arguments)["tables"]


def refusal(uri, *arguments):
    run = [command(), "--lake", uri, "export", *arguments]
    done = subprocess.run(run, capture_output=True, text=True)
    return done.returncode, done.stderr


def read(exported, where="true", catalog=None):
    """The rows, on which PyIceberg by the metadata file and DuckDB by the folder must agree."""
    store = catalog.pyiceberg().properties if catalog else {}
    table = StaticTable.from_metadata(exported["metadata"], store)
    found = by_id(table.scan(row_filter=where).to_arrow())
    db = catalog.duckdb() if catalog else duckdb.connect()
    for extension in [] if catalog else ["avro", "iceberg"]:
        duckdb_extensions.import_extension(extension, con=db)
        db.load_extension(extension)
    query = f"FROM iceberg_scan('{exported['location']}') WHERE {where}"
    assert by_id(db.sql(query).to_arrow_table()) == found
    return found


def changes(table):
    for change in [
        lambda: None,
        lambda: [table.append(rows(n, n + 10)) for n in range(10)],
        lambda: table.upsert(rows(3, 20, depot="bern")),
        lambda: table.delete("id in (5, 20)"),
        lambda: table.compact(effort="full"),
        lambda: table.delete("id = 6"),
        lambda: table.rename_column("kg", "weight"),
        lambda: table.add_column(pa.field("kg", pa.int32())),
        lambda: table.append({"id": [30], "kg": [5]}),
        lambda: table.widen_column("kg", pa.int64()),
        lambda: table.restore(11),
    ]:
        change()
        yield by_id(table.scan().to_arrow())


def exported_files(folder):
    return [path for path in Path(folder).glob("tables/*/exports/**/*") if path.is_file()]


@pytest.mark.parametrize(
    "options",
    [{}, {"partition_by": ["bucket(3, depot)"]}, {"properties": UPLOADING}],
    ids=["carried files", "buckets", "own files"],
)
@pytest.mark.parametrize("flags", [[], ["--in-place"]], ids=["copied", "in place"])
def test_duckdb_and_pyiceberg_read_each_export_after_all_later_changes(catalog, options, flags):
    table = catalog.lake.create_table("t", SCHEMA, key=["id"], **options)
    made = [(it, export(catalog.uri, f"e{n}", *flags)["t"]) for n, it in enumerate(changes(table))]
    for expected, exported in made:
        assert read(exported, catalog=catalog) == expected
        at_bern = [row for row in expected if row["depot"] == "bern"]
        assert read(exported, "depot = 'bern'", catalog) == at_bern


@pytest.mark.parametrize("flags", [[], ["--in-place"]], ids=["copied", "in place"])
def test_duckdb_reads_an_export_of_imported_files(catalog, flags):
    flags = [*flags, "--allow-imports", f"{catalog.uri}-t"]
    for number, expected in enumerate(catalog.import_and_alter("t")):
        exported = export(catalog.uri, f"e{number}", *flags)["t"]
        assert read(exported, catalog=catalog) == expected


def test_it_outlasts_its_versions_its_table_and_the_cache_and_goes_with_its_pin(lake, folder):
    table = lake.create_table("t", SCHEMA, key=["id"], retention=1)
    expected = list(changes(table))[-1]
    exported = export(folder, "audit")["t"]
    table.overwrite(rows(99))
    lake.drop_table("t")
    time.sleep(2)
    for day in Path(folder).glob("tables/*/iceberg/[0-9][0-9]*"):
        shutil.rmtree(day)
    lake.vacuum(full=True)
    assert read(exported) == expected

    lake.unpin("audit")
    lake.vacuum()
    assert exported_files(folder) == []


def test_a_vacuum_takes_only_the_exports_whose_pins_have_ended(lake, folder, table):
    table.append(rows(1))
    kept = export(folder, "kept")["shipments"]
    files = exported_files(folder)
    export(folder, "released")
    export(folder, "lapsed", "--ttl", "1s")
    lake.unpin("released")
    wait_until(lambda: lake.vacuum() and sorted(exported_files(folder)) == sorted(files))
    assert read(kept) == by_id(rows(1))


def test_its_tables_are_one_snapshot_beside_transactions(lake, folder):
    for name in "a", "b":
        lake.create_table(name, SCHEMA).append(rows(-1))

    def write(number):
        with lake.transaction() as transaction:
            for name in "a", "b":
                transaction.table(name).append(rows(number))

    with racing(write) as done:
        for number in range(4):
            wait_until(lambda number=number: len(done) > number)
            before, exported = len(done), export(folder, f"e{number}")
            assert read(exported["a"]) == read(exported["b"])
            assert len(read(exported["a"])) > before


def test_a_pin_is_exported_again_only_if_that_is_asked_for(lake, folder, table):
    table.append(rows(1))
    lake.snapshot().pin("audit")
    table.append(rows(2))
    code, error = refusal(folder, "audit")
    assert code == 7 and "--pinned" in error
    for _ in range(2):
        assert read(export(folder, "audit", "--pinned")["shipments"]) == by_id(rows(1))
    assert refusal(folder, "missing", "--pinned")[0] == 6


def test_a_paused_exporter_leaves_alone_another_export_that_has_taken_its_name(catalog, proxy):
    table, later = catalog.lake.create_table("t", SCHEMA), []
    table.append(rows(1))

    def overtake(method, path, forward):
        with turn:
            if method == "PUT" and "/exports/" in path and not later:
                catalog.lake.unpin("nightly")
                table.append(rows(2))
                later.append(export(catalog.uri, "nightly")["t"])
        return forward()

    turn, paused = threading.Lock(), f"--storage-option=endpoint={proxy(overtake)['endpoint']}"
    assert refusal(catalog.uri, "nightly", paused)[0] == 9
    assert [pin.name for pin in catalog.lake.pins()] == ["nightly"]
    catalog.lake.vacuum()
    assert read(later[0], catalog=catalog) == by_id(rows(1, 2))


def test_a_table_that_iceberg_cannot_hold_is_named_and_leaves_no_pin(lake, folder, table):
    lake.create_table("counters", pa.schema({"id": pa.uint64()}))
    code, error = refusal(folder, "all")
    assert code == 10 and "counters" in error and lake.pins() == []
    assert list(export(folder, "all", "shipments")) == ["shipments"]


def test_another_catalog_takes_it_over_and_writes_on(lake, folder, table, tmp_path):
    expected = list(changes(table))[-1]
    other = SqlCatalog("other", uri=f"sqlite:///{tmp_path}/other.db")
    other.create_namespace("db")
    moved = other.register_table("db.t", export(folder, "leaving")["shipments"]["metadata"])
    moved.append(rows(50).cast(moved.schema().as_arrow()))
    assert by_id(moved.scan().to_arrow()) == expected + by_id(rows(50))
    assert by_id(ll.open(folder).table("shipments").scan().to_arrow()) == expected


@pytest.mark.parametrize("origin", ["carried", "own", "adopted"])
def test_a_purge_in_another_catalog_takes_only_the_export(lake, folder, tmp_path, origin):
    source = tmp_path / "source"
    source.mkdir()
    if origin == "adopted":
        pq.write_table(rows(1, 2, 3), source / "0.parquet")
        lake.adopt("t", str(source))
    else:
        properties = UPLOADING if origin == "own" else {}
        lake.create_table("t", SCHEMA, properties=properties).append(rows(1, 2, 3))
    lake.table("t").delete("id = 2")
    exported = export(folder, "audit", "--allow-imports", source)["t"]
    assert read(exported) == by_id(rows(1, 3))
    before = {path for path in tmp_path.rglob("*") if path.is_file()}

    other = SqlCatalog("other", uri=f"sqlite:///{tmp_path}/other.db")
    other.create_namespace("db")
    other.register_table("db.t", exported["metadata"])
    other.purge_table("db.t")
    gone = [str(path) for path in before if not path.exists()]
    assert gone and all("/exports/" in path for path in gone)
    again = ll.open(folder, allow_imports=[str(source)])
    assert by_id(again.table("t").scan().to_arrow()) == by_id(rows(1, 3))


def test_a_damaged_file_is_not_copied(lake, folder):
    lake.create_table("t", SCHEMA, properties=UPLOADING).append(rows(1, 2, 3))
    [file] = Path(folder).glob("tables/*/data/*/*.parquet")
    content = bytearray(file.read_bytes())
    content[40] ^= 0xFF
    file.write_bytes(content)
    code, said = refusal(folder, "audit")
    assert code != 0 and file.name in said and lake.pins() == []


def test_members_that_duckdb_would_take_for_one_are_refused(lake, folder):
    events = pa.Table.from_pylist([{"event": {"t": 1_700_000_000, "T": 21}}])
    lake.create_table("events", events.schema).append(events)
    code, said = refusal(folder, "audit")
    assert code == 10 and "events: DuckDB cannot tell" in said and lake.pins() == []


@pytest.mark.engines
def test_clickhouse_reads_each_export(catalog, monkeypatch):
    monkeypatch.syspath_prepend(ROOT / ".tools/chdb")
    from chdb.session import Session

    table = catalog.lake.create_table("t", SCHEMA, key=["id"])
    with Session() as session:
        for number, expected in enumerate(changes(table)):
            location = export(catalog.uri, f"e{number}")["t"]["location"]
            url = f"{catalog.endpoint}/{location.removeprefix('s3://')}/"
            query = f"SELECT * FROM icebergS3('{url}', '{catalog.key}', '{catalog.secret}')"
            assert by_id(session.query(query, "ArrowTable")) == expected


def without_names(value):
    parts = list(value.values()) if isinstance(value, dict) else value
    return [without_names(part) for part in parts] if isinstance(parts, list) else value


@pytest.mark.engines
@pytest.mark.timeout(900)
def test_trino_registers_and_reads_each_export(catalog, tmp_path):
    made = []
    for name, options in {"plain": {}, "buckets": {"partition_by": ["bucket(3, depot)"]}}.items():
        table = catalog.lake.create_table(name, SCHEMA, key=["id"], **options)
        for expected in changes(table):
            made.append((expected, export(catalog.uri, f"e{len(made)}", name)[name]))
    for expected in catalog.import_and_alter("t"):
        flags = "t", "--allow-imports", f"{catalog.uri}-t"
        made.append((expected, export(catalog.uri, f"e{len(made)}", *flags)["t"]))
    catalog.__exit__()
    own_catalog = {
        "iceberg.catalog.type": "TESTING_FILE_METASTORE",
        "iceberg.register-table-procedure.enabled": "true",
        "hive.metastore.catalog.dir": "local:///metastore",
        "fs.local.enabled": "true",
        "local.location": str(tmp_path),
    }
    with start_trino_with(catalog, tmp_path, own_catalog) as trino:
        trino.sql('CREATE SCHEMA IF NOT EXISTS "default"')
        for number, (expected, exported) in enumerate(made):
            trino.sql(
                f"CALL system.register_table('default', 'e{number}', '{exported['location']}')"
            )
            found = trino.sql(f"SELECT * FROM e{number} ORDER BY id")
            assert found == without_names(expected)
            assert trino.sql(f"SELECT count(*) FROM e{number}") == [[len(expected)]]


def test_it_leaves_out_views_and_outlasts_a_replace(lake, folder, table):
    table.append(rows(1))
    lake.sql("CREATE VIEW heavy AS SELECT * FROM shipments")
    before = export(folder, "before")
    lake.sql("CREATE OR REPLACE TABLE shipments AS SELECT 7 AS id, 'x' AS kg")
    assert list(before) == ["shipments"] and read(before["shipments"]) == by_id(rows(1))
    assert read(export(folder, "after")["shipments"]) == [{"id": 7, "kg": "x"}]
