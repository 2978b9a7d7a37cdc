"""Engines are served only files and bounds in the forms that Iceberg specifies."""

import shutil
import time
from datetime import UTC, datetime
from decimal import Decimal

import duckdb
import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, ids, rows

from engines import IS_DUCKDB_1, TOKEN, Catalog, by_id
from engines.test_spark import start_spark

OLD, NEW, NEVER = datetime(2020, 1, 1), datetime(2027, 1, 1), datetime(9999, 12, 31)


@pytest.fixture
def old(tmp_path):
    (tmp_path / "old").mkdir()
    return tmp_path / "old"


@pytest.fixture
def local(shared_cluster, folder, old):
    """A catalog over a lake in a folder, which may import from `old`."""
    with Catalog(str(folder)) as catalog:
        catalog.restart("--allow-imports", old)
        yield catalog


def imported(catalog, old, name, values, kind=None, **options):
    """A table that has imported the rows 1 and 2, with these values in `v`."""
    rows = pa.table({"id": [1, 2], "v": values})
    pq.write_table(rows, old / name, **options)
    if kind:
        catalog.lake.create_table(name, pa.schema({"id": pa.int64(), "v": kind}))
    catalog.lake.import_files(name, old / name)
    return catalog.lake.table(name)


def appended(catalog, name, values):
    rows = pa.table({"id": [1, 2], "v": values})
    table = catalog.lake.create_table(name, rows.schema)
    table.append(rows)
    return table


def odd_tables(catalog, old):
    """Makes tables that engines once misread. Gives each name, and what holds of row 2 alone."""
    times, late = [OLD, NEW], "v > '2026-01-01T00:00:00'"
    for unit in "s", "ms":
        appended(catalog, f"in_{unit}", pa.array(times, pa.timestamp(unit)))
        yield f"in_{unit}", late
    imported(catalog, old, "coarser", pa.array(times, pa.timestamp("ms")), pa.timestamp("us"))
    yield "coarser", late
    hive = {"use_deprecated_int96_timestamps": True, "store_schema": False}
    imported(catalog, old, "hive", [OLD, NEVER], **hive)
    yield "hive", late

    large = pa.array([5, 3_000_000_000], pa.uint32())
    appended(catalog, "widened", large).widen_column("v", pa.int64())
    imported(catalog, old, "unsigned", large, pa.int64())
    yield from [(name, "v > 2500000000") for name in ("widened", "unsigned")]
    for kind, top in (pa.uint8(), 255), (pa.uint16(), 65535), (pa.int8(), 127):
        appended(catalog, f"small_{kind}", pa.array([5, top], kind))
        appended(catalog, f"was_{kind}", pa.array([5, top], kind)).widen_column("v", pa.int64())
        yield from [(f"{name}_{kind}", "v > 100") for name in ("small", "was")]
    for digits in 1, 9, 18:
        amounts = pa.array([Decimal(-5), Decimal(7)], pa.decimal128(digits, 0))
        table = appended(catalog, f"digits_{digits}", amounts)
        catalog.load(f"digits_{digits}")
        table.widen_column("v", pa.decimal128(30, 0))
        yield f"digits_{digits}", "v > 0"

    table = appended(catalog, "restored", pa.array([7.5, 80.0], pa.float32()))
    table.widen_column("v", pa.float64())
    catalog.load("restored")
    table.restore(1)
    yield "restored", "v > 50"

    imported(catalog, old, "items", [[{"n": 1}], [{"n": 2}]], use_compliant_nested_type=False)
    imported(catalog, old, "nothing", [None, None], pa.string())
    imported(catalog, old, "categories", pa.array(["a", "b"]).dictionary_encode())
    for name, values, encoding in [
        ("flags", [False, True], "RLE"),
        ("split", [1, 2], "BYTE_STREAM_SPLIT"),
    ]:
        imported(catalog, old, name, values, use_dictionary=False, column_encoding={"v": encoding})
    yield from [(name, "id = 2") for name in ("items", "nothing", "categories", "flags", "split")]


def test_engines_read_and_rewrite_files_in_other_forms(local, old):
    db = local.duckdb()
    for name, where in odd_tables(local, old):
        table, engine = local.lake.table(name), local.load(name)
        rows = by_id(table.scan().to_arrow())
        assert by_id(engine.scan().to_arrow()) == rows, name
        assert by_id(engine.scan(row_filter=where).to_arrow()) == rows[1:], name
        found = db.sql(f"FROM lake.default.{name} WHERE {where}").to_arrow_table()
        assert by_id(found) == rows[1:], name
        if not name.startswith(("in_", "small_")):
            engine.delete("id = 1", {"ledgerline.replaces": "id = 1"})
            assert by_id(table.scan().to_arrow()) == rows[1:], name


def test_a_type_in_arrow_s_note_does_not_reach_engines(local, old):
    zoned = pa.array([OLD, NEW], pa.timestamp("us", "Europe/Oslo"))
    wide = pa.array([[Decimal("1.5")], []], pa.large_list(pa.decimal256(5, 2)))
    for name, values in ("zoned", zoned), ("wide", wide):
        local.check(name, imported(local, old, name, values).scan())


@pytest.mark.parametrize("is_imported", [False, True])
def test_pyiceberg_filters_a_widened_column_by_its_new_type(local, old, is_imported):
    # The zero has an imported file copied before it is widened, and that copy will not do after.
    narrow = pa.struct({"n": pa.int32(), "x": pa.float32()})
    values = pa.array([{"n": 1, "x": 0.0}, {"n": None, "x": 0.1}], narrow)
    table = imported(local, old, "t", values) if is_imported else appended(local, "t", values)
    for path, wide, where, found in [
        ("v.n", pa.int64(), f"v.n < {2**40}", [1]),
        ("v.x", pa.float64(), "v.x > 0.1", [2]),
    ]:
        local.check("t", table.scan())
        table.widen_column(path, wide)
        assert ids(local.load("t").scan(row_filter=where)) == found
        earlier = local.load("t").scan(snapshot_id=table.version() - 1)
        assert ids(earlier) == [1, 2], "a stream can cross the widening"
    shown = [task.file.file_path for task in local.load("t").scan().plan_files()]
    table.add_column(pa.field("later", pa.int32()))
    local.load("t")
    table.widen_column("later", pa.int64())
    assert [task.file.file_path for task in local.load("t").scan().plan_files()] == shown
    local.load("t").delete("id = 1", {"ledgerline.replaces": "id = 1"})
    assert ids(table.scan()) == [2]


@pytest.mark.parametrize("is_imported", [False, True])
def test_a_widening_copies_only_the_integers_that_pyiceberg_would_misjudge(local, old, is_imported):
    schema = pa.schema({"id": pa.int64(), "v": pa.int32()})
    table = local.lake.create_table("t", schema)
    table.configure(properties={"auto-compact": "false"})
    for n, value in enumerate([2**31 - 2, None, 2**31 - 1, -(2**31), 1 - 2**31]):
        some = pa.table([[2 * n, 2 * n + 1], [n, value]], schema)
        pq.write_table(some, old / str(n))
        local.lake.import_files("t", old / str(n)) if is_imported else table.append(some)
    table.widen_column("v", pa.int64())
    shown = [task.file.file_path for task in local.load("t").scan().plan_files()]
    assert sum("/0-copies/" in path for path in shown) == 3
    for far in 2**31, -(2**31) - 1:
        for test in [*(f"{op} {far}" for op in ["<", ">=", "=", "!="]), f"in (0, {far})"]:
            local.check("t", table.scan(where=f"v {test}"), f"v {test}")


@pytest.mark.parametrize(
    "narrow, values, wide, where, found",
    [
        (pa.float32(), [0.1, 0.05], pa.float64(), "v > 0.1", None),
        (pa.int32(), [None, 3], pa.int64(), f"v < {2**40}", None),
        (pa.int32(), [2, 3], pa.int64(), f"v < {2**40}", [1, 2]),
    ],
)
def test_an_incremental_read_does_not_misjudge_appends_from_before_a_widening(
    local, narrow, values, wide, where, found
):
    def after(version, where=where):
        engine, since = local.load("t"), {"from_snapshot_id_exclusive": version}
        return ids(engine.incremental_append_scan(**since, row_filter=where))

    table = appended(local, "t", pa.array(values, narrow))
    local.load("t")
    table.append(table.scan().to_arrow())
    local.load("t")
    table.add_column(pa.field("later", pa.float32()))
    local.load("t")
    table.widen_column("later", pa.float64())
    assert after(1, "true") == [1, 2], "those files lack that column"
    table.widen_column("v", wide)
    local.load("t")
    table.append({"id": [3], "v": pa.array([7], wide)})
    assert after(2) == [3]
    if found:
        assert after(1) == [*found, 3]
    else:
        with pytest.raises(FileNotFoundError, match="these-appends-are-unknown"):
            after(1)


@pytest.mark.xfail(strict=True, raises=ValueError, reason="PyIceberg binds it to the file's type")
def test_pyiceberg_filters_a_widened_decimal_by_a_number_that_the_old_type_lacked(local):
    table = appended(local, "t", pa.array([Decimal("1.50"), Decimal("2.50")], pa.decimal128(4, 2)))
    table.widen_column("v", pa.decimal128(10, 2))
    assert ids(local.load("t").scan(row_filter="v < 12345.00")) == [1, 2]


def test_a_rename_that_is_undone_leaves_imported_files_readable(local, old):
    table = imported(local, old, "t", ["a", "b"])
    for names in [("v", "w"), ("w", "v")] * 2:
        local.load("t").update_schema().rename_column(*names).commit()
        local.check("t", table.scan())


STRUCT = pa.struct({"n": pa.int64()})


@pytest.mark.parametrize("is_imported", [False, True])
@pytest.mark.parametrize(
    ("path", "kind", "values"),
    [
        ("v.element", pa.list_(STRUCT), [[{"n": 1}, None], []]),
        ("v.value", pa.map_(pa.string(), STRUCT), [[("a", {"n": 1}), ("b", None)], []]),
    ],
    ids=["list", "map"],
)
def test_a_struct_whose_members_are_all_new_keeps_its_nulls(
    local, old, is_imported, path, kind, values
):
    values = pa.array(values, kind)
    table = imported(local, old, "t", values) if is_imported else appended(local, "t", values)
    for gone, new in ("n", "m"), ("m", "k"):
        table.add_column(pa.field(new, pa.int64()), within=path)
        local.check("t", table.scan())
        table.drop_column(f"{path}.{gone}")
        local.check("t", table.scan())


def test_a_dropped_column_does_not_show_under_a_name_in_another_case(local, old):
    table = imported(local, old, "t", ["dropped", "too"])
    table.delete("id = 1")
    local.check("t", table.scan())
    table.drop_column("v")
    table.add_column(pa.field("V", pa.string()))
    local.check("t", table.scan())
    local.check("t@v1", table.scan(version=1))


@pytest.mark.parametrize("value", [{"a": 1, "A": 2}, [{"in": {"a": 1, "A": 2}}]])
def test_duckdb_does_not_take_two_members_in_different_cases_for_one(local, value):
    table = appended(local, "t", pa.array([value] * 2))
    assert local.load("t").scan().to_arrow()["v"].to_pylist() == [value] * 2
    with pytest.raises(duckdb.Error, match="in another case"):
        local.duckdb().sql("FROM lake.default.t").fetchall()
    table.drop_column("v")
    local.check("t", table.scan())


@pytest.mark.parametrize("is_imported", [False, True])
def test_no_file_that_engines_are_shown_has_two_names_in_different_cases(local, old, is_imported):
    """Trino would read the first for both, whatever the table calls them now."""
    values = pa.array([[{"a": 1, "A": 2, "a_4": 3}], []])
    table = imported(local, old, "t", values) if is_imported else appended(local, "t", values)
    for is_renamed in False, True:
        if is_renamed:
            table.rename_column("v.element.A", "b")
        scan = local.load("t").scan()
        assert by_id(scan.to_arrow()) == by_id(table.scan().to_arrow())
        (task,) = scan.plan_files()
        stored = pq.ParquetFile(task.file.file_path.removeprefix("file://")).schema.names
        assert len({name.lower() for name in stored}) == 4
    local.check("t", table.scan())


@pytest.mark.parametrize(
    "names, spelt",
    [
        (["T", "t"], ['"default"."T"', '"default".t']),
        (["S.t", "s.t"], ['"S".t', "s.t"]),
        (["Default.t", "t"], ['"Default".t', '"default".t']),
    ],
)
def test_duckdb_does_not_take_two_tables_in_different_cases_for_one(local, names, spelt):
    tables = [local.lake.create_table(name, SCHEMA) for name in names]
    then = [table.append(rows(id)) for id, table in enumerate(tables)][-1].timestamp
    local.lake.snapshot().pin("both")
    first, second = (f"lake.{name}" for name in spelt)
    for statement in [
        f"FROM {first} UNION ALL FROM {second}",
        f"INSERT INTO {second} FROM {first}",
        f"FROM {first}; DROP TABLE {second}",
    ]:
        with pytest.raises(duckdb.Error, match="in another case"):
            local.duckdb(TOKEN).execute(statement)
    assert [ids(table.scan()) for table in tables] == [[0], [1]]
    assert local.load("t", names[1].rpartition(".")[0] or "default").scan().count() == 1

    local.lake.rename_table(names[0], "other")
    assert local.duckdb().sql(f"SELECT id FROM {second}").fetchall() == [(1,)]
    for when in ["pin-both", f"{then:%Y-%m-%dT%H:%M:%S.%fZ}"]:
        with pytest.raises(duckdb.Error, match="in another case"):
            local.duckdb().execute(f'FROM {second.removesuffix("t")}"t@{when}"')


def test_duckdb_creates_no_table_in_a_namespace_of_another_case(local):
    for name in "S.a", "s.b":
        local.lake.create_table(name, SCHEMA)
    db = local.duckdb(TOKEN)
    db.execute('FROM lake."S".a')
    with pytest.raises(duckdb.Error, match="in another case"):
        db.execute("CREATE TABLE lake.s.c AS SELECT 1 AS id")
    assert local.lake.tables() == ["S.a", "s.b"]


@pytest.mark.xfail(
    IS_DUCKDB_1, strict=True, raises=duckdb.CatalogException, reason="it keeps the first it met"
)
def test_duckdb_reads_two_namespaces_whose_names_differ_in_case(local):
    for id, name in enumerate(["S.a", "s.b"]):
        local.lake.create_table(name, SCHEMA).append(rows(id))
    db = local.duckdb()
    assert db.execute('SELECT id FROM lake."S".a').fetchall() == [(0,)]
    assert db.execute("SELECT id FROM lake.s.b").fetchall() == [(1,)]


def test_nor_two_pins(local):
    table = local.lake.create_table("t", SCHEMA)
    for id, pin in enumerate(["P", "p"]):
        table.append(rows(id))
        local.lake.snapshot().pin(pin)
    with pytest.raises(duckdb.Error, match="in another case"):
        local.duckdb().execute('FROM lake."default@pin-P".t UNION ALL FROM lake."default@pin-p".t')
    local.lake.unpin("P")
    local.check("t@pin-p", table.scan())


def test_appends_from_a_widening_that_was_undone_are_not_misread(local):
    for name, loads_between in ("loaded", True), ("unloaded", False):
        table = appended(local, name, pa.array([1, 2], pa.int32()))
        local.load(name)
        table.widen_column("v", pa.int64())
        table.append({"id": [3], "v": [2**32 + 3]})
        if loads_between:
            local.load(name)
        table.restore(1)
        with pytest.raises((FileNotFoundError, ValueError), match=r"unknown|ancestor"):
            local.load(name).incremental_append_scan(from_snapshot_id_exclusive=1).to_arrow()


def test_a_copy_is_made_once_and_lasts_as_long_as_its_file(local, old, folder):
    def copies():
        return {path: path.stat().st_mtime_ns for path in folder.glob("**/0-copies/*/*.parquet")}

    def vacuum():
        table.configure(retention=0.001)
        time.sleep(0.01)
        ll.open(folder).table("t").vacuum()

    table = imported(local, old, "t", pa.array([OLD, NEW], pa.timestamp("ms")))
    local.check("t", table.scan())
    made = copies()
    table.add_column(pa.field("later", pa.int64()))
    local.check("t@v2", table.scan())
    table.delete("id = 1")
    vacuum()
    local.check("t", table.scan())
    local.lake.snapshot().pin("audit")
    table.compact(effort="full")
    vacuum()
    assert (len(made), copies()) == (1, made)
    local.lake.unpin("audit")
    deadline = time.monotonic() + 60
    while copies():
        assert time.monotonic() < deadline
        vacuum()
    local.check("t", table.scan())


def test_a_backup_s_cache_that_is_ahead_of_its_log_is_not_served(local, old, folder, tmp_path):
    def import_and_check(name, values):
        pq.write_table(pa.table({"id": [1], "v": pa.array(values, pa.timestamp("ms"))}), old / name)
        with ll.open(folder) as lake:
            lake.import_files("t", old / name)
            for version in "t", "t@v1":
                assert local.load(version).scan().to_arrow()["v"].to_pylist() == values

    with ll.open(folder) as lake:
        lake.create_table("t", pa.schema({"id": pa.int64(), "v": pa.timestamp("us")}))
    backup = shutil.copytree(folder, tmp_path / "backup")
    import_and_check("lost", [OLD])
    (cache,) = folder.glob("tables/*/iceberg")
    shutil.copytree(cache, backup / cache.relative_to(folder))
    shutil.rmtree(folder)
    backup.rename(folder)
    local.restart("--allow-imports", old)
    import_and_check("other", [NEW])


@pytest.mark.timeout(600)
def test_spark_reads_and_rewrites_files_in_other_forms(local, old, tmp_path, monkeypatch):
    monkeypatch.setenv("MASTER", "local[1]")
    with start_spark(local, tmp_path) as spark:
        for name, where in odd_tables(local, old):
            table, source = local.lake.table(name), f"FROM lake.default.{name}"
            rows = by_id(table.scan().to_arrow())
            if not name.startswith(("items", "digits_", "in_", "coarser", "hive")):
                assert spark.sql(f"{source} ORDER BY id") == rows, name
            assert spark.sql(f"SELECT id {source} WHERE {where}") == [{"id": 2}], name
            if not name.startswith(("in_", "small_", "was_", "digits_")):
                spark.sql(f"DELETE {source} WHERE NOT ({where})")
                assert by_id(table.scan().to_arrow()) == rows[1:], name

        # Spark answers these from the bounds, if it has any.
        digests = pa.array([b"a" * 32, b"b" * 32], pa.binary(32))
        appended(local, "fixed", digests)
        texts = appended(local, "texts", digests.cast(pa.binary()).cast(pa.string()))
        local.load("texts")
        texts.configure(properties={"write.metadata.metrics.default": "full"})
        for name in "fixed", "texts":
            ends = f"SELECT string(min(v)) low, string(max(v)) high FROM lake.default.{name}"
            assert spark.sql(ends) == [{"low": "a" * 32, "high": "b" * 32}], name

        spark.sql("SET spark.sql.parquet.writeLegacyFormat = true")
        spark.sql(f"""INSERT OVERWRITE DIRECTORY '{old}/legs' USING parquet
                      SELECT 1L id, array(named_struct('n', 2, 'depot', 'oslo')) legs, array(3) ns,
                             TIMESTAMP '2027-01-01 00:00:00Z' at""")
        local.lake.import_files("legs", old / "legs")
        legs = local.lake.table("legs").scan()
        assert ids(legs) == [1]
        assert legs.to_arrow()["at"][0].as_py().replace(tzinfo=UTC) == NEW.replace(tzinfo=UTC)
        local.check("legs", legs)
        assert spark.sql("SELECT legs[0].n, ns FROM lake.default.legs") == [
            {"legs[0].n": 2, "ns": [3]}
        ]
