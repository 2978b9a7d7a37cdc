"""ClickHouse, as chDB. `make test-engines` installs it in a folder of its own."""

import contextlib

import pyarrow as pa
import pytest
from conftest import SCHEMA, rows, wait_until

from engines import ROOT, TOKEN, by_id, racing, whole

pytestmark = pytest.mark.engines


@contextlib.contextmanager
def open_clickhouse(catalog, monkeypatch):
    monkeypatch.syspath_prepend(ROOT / ".tools/chdb")
    from chdb.session import Session

    with Session() as session:
        session.query("SET allow_experimental_database_iceberg = 1")
        session.query(f"""
            CREATE DATABASE lake
            ENGINE = DataLakeCatalog('{catalog.url}/v1', '{catalog.key}', '{catalog.secret}')
            SETTINGS catalog_type = 'rest', warehouse = 'lake', vended_credentials = false,
                     auth_header = 'Authorization: Bearer {TOKEN}',
                     storage_endpoint = '{catalog.endpoint}/corvid'""")
        yield lambda text: session.query(text, "ArrowTable")
        session.query("DROP DATABASE lake")


@pytest.fixture
def clickhouse(catalog, monkeypatch):
    with open_clickhouse(catalog, monkeypatch) as query:
        yield query


def test_clickhouse_reads_every_kind_of_change(catalog, clickhouse):
    table = catalog.lake.create_table("t", SCHEMA, key=["id"], partition_by=["depot"])
    assert clickhouse("SELECT count() n FROM lake.`default.t`").to_pylist() == [{"n": 0}]
    for change in [
        lambda: table.append(rows(*range(10))),
        lambda: table.upsert(rows(3, 20, depot="bern")),
        lambda: table.delete("id in (5, 20)"),
        lambda: table.compact(effort="full"),
        lambda: table.delete("id = 6"),
        lambda: table.rename_column("kg", "weight"),
        lambda: table.add_column(pa.field("kg", pa.int32())),
        lambda: table.append({"id": [30], "kg": [5]}),
        lambda: table.widen_column("kg", pa.int64()),
        lambda: table.drop_column("kg"),
        lambda: table.add_column(pa.field("kg", pa.string())),
        lambda: table.restore(2),
    ]:
        change()
        for where in "true", "id > 4", "depot = 'bern'":
            expected = by_id(table.scan(where=where).to_arrow())
            assert by_id(clickhouse(f"SELECT * FROM lake.`default.t` WHERE {where}")) == expected
        counted = clickhouse("SELECT count() n FROM lake.`default.t`")
        assert counted.to_pylist() == [{"n": table.scan().count()}]


def test_clickhouse_reads_imported_files_after_changes_of_columns(catalog, clickhouse):
    for expected in catalog.import_and_alter("t"):
        if any(row.get("place", {}) is None for row in expected):
            with pytest.raises(RuntimeError, match="no null list, map or struct"):
                clickhouse("SELECT * FROM lake.`default.t`")
        else:
            assert by_id(clickhouse("SELECT * FROM lake.`default.t`")) == expected


@pytest.mark.parametrize(
    ("kind", "value", "null"),
    [
        (pa.list_(pa.int64()), [None], None),
        (pa.map_(pa.string(), pa.int64()), [], None),
        (pa.struct({"a": pa.list_(pa.int64())}), {"a": []}, {"a": None}),
    ],
)
def test_clickhouse_is_refused_nulls_that_it_would_misread(catalog, clickhouse, kind, value, null):
    schema, query = pa.schema({"id": pa.int64(), "x": kind}), "SELECT * FROM lake.`default.t`"
    table = catalog.lake.create_table("t", schema)
    table.append(pa.table({"id": [1, 2], "x": [value, null]}, schema))
    with pytest.raises(RuntimeError, match="no null list, map or struct"):
        clickhouse(query)
    table.delete("id = 2")
    assert by_id(clickhouse(query)) == [{"id": 1, "x": value}]


def test_a_join_sees_all_of_a_transaction_or_none(catalog, monkeypatch):
    with whole.meddled(catalog) as meddler, open_clickhouse(catalog, monkeypatch) as clickhouse:
        refusals = 0
        for arm in meddler.turns():
            pair = whole.Pair(catalog.lake)
            each = [f"(SELECT count(kg + 1) FROM lake.`default.{it}`) {it}" for it in pair.names]
            arm(pair.add)
            try:
                found = clickhouse(f"SELECT {', '.join(each)}")
            except RuntimeError as error:
                assert "might see a transaction" in str(error)
                found, refusals = clickhouse(f"SELECT {', '.join(each)}"), refusals + 1
            assert found[0] == found[1]
    assert refusals > 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it counts 1 row and then 2")
def test_a_query_that_names_a_table_twice_sees_one_version(catalog, monkeypatch):
    with whole.meddled(catalog) as meddler, open_clickhouse(catalog, monkeypatch) as clickhouse:
        for arm in meddler.turns():
            pair = whole.Pair(catalog.lake)
            each = [f"(SELECT count(kg + {n}) FROM lake.`default.{pair.names[0]}`)" for n in (1, 2)]
            arm(pair.add)
            with contextlib.suppress(RuntimeError):
                found = clickhouse(f"SELECT {', '.join(each)}")
                assert found[0] == found[1]


def test_clickhouse_reads_beside_a_stream_and_at_a_pin(catalog, clickhouse):
    table = catalog.lake.create_table("t", SCHEMA)
    earlier = int(table.append(rows(-1)).timestamp.timestamp() * 1000) + 1
    catalog.lake.snapshot().pin("audit")
    with racing(lambda n: table.append(rows(n))) as done:
        wait_until(lambda: done)
        for _ in range(10):
            acknowledged = {-1, *done}
            assert acknowledged <= set(
                clickhouse("FROM lake.`default.t` SELECT id")["id"].to_pylist()
            )
    assert by_id(clickhouse("SELECT id FROM lake.`default@pin-audit.t`")) == [{"id": -1}]
    with pytest.raises(RuntimeError, match=r"No snapshot found|time-in-the-name"):
        clickhouse(f"SELECT * FROM lake.`default.t` SETTINGS iceberg_timestamp_ms = {earlier}")


def test_clickhouse_can_drop_no_table(catalog, clickhouse):
    catalog.lake.create_table("t", SCHEMA).append(rows(1))
    with contextlib.suppress(RuntimeError):
        clickhouse("DROP TABLE lake.`default.t`")
    assert catalog.lake.tables() == ["t"]
