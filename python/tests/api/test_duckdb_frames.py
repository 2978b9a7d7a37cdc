"""Rows that come from a DuckDB relation, and times that go to one."""

import operator

import duckdb
import pyarrow as pa
import pytest
from conftest import ids


@pytest.mark.parametrize("how", ["append", "overwrite", "sql"])
def test_a_relation_is_written_whole_after_a_look_at_it(lake, how):
    table = lake.create_table("t", pa.schema({"id": pa.int64()}))
    relation = duckdb.connect().sql("FROM range(5000) t(id)")
    relation.fetchone()
    if how == "sql":
        lake.sql("INSERT INTO t SELECT * FROM r", tables={"r": relation})
    else:
        getattr(table, how)(relation)
    assert ids(table.scan()) == list(range(5000))


@pytest.mark.parametrize("how", ["inner", "left", "right", "outer"])
def test_a_join_by_name_keeps_each_value_in_its_column(lake, how):
    table = lake.create_table("t", pa.schema(dict.fromkeys(["id", "km", "kg"], pa.int64())))
    db = duckdb.connect()
    trips, loads = db.sql("SELECT 1 AS id, 20 AS km"), db.sql("SELECT 1 AS id, 300 AS kg")
    table.append(trips.join(loads, "id", how))
    assert table.scan().to_arrow().to_pylist() == [{"id": 1, "km": 20, "kg": 300}]


@pytest.mark.parametrize("zone", ["UTC", None])
@pytest.mark.parametrize("unit", ["s", "ms", "us", "ns"])
def test_a_time_is_compared_with_a_finer_constant(lake, unit, zone):
    times = pa.array([0, 1, 2], pa.timestamp("s", zone)).cast(pa.timestamp(unit, zone))
    table = lake.create_table("t", pa.schema({"id": pa.int64(), "seen": times.type}))
    table.append({"id": [0, 1, 2], "seen": times})
    relation = table.scan().to_duckdb(duckdb.connect())
    constant = "TIMESTAMPTZ '{}Z'" if zone else "TIMESTAMP '{}'"
    constant = constant.format("1970-01-01 00:00:01.000250")
    tests = {"<": operator.lt, ">=": operator.ge, "=": operator.eq, "<>": operator.ne}
    for sign, test in tests.items():
        found = relation.filter(f"seen {sign} {constant}").project("id").fetchall()
        assert found == [(id,) for id in range(3) if test(id, 1.00025)], sign


NANOS = pa.timestamp("ns", "UTC")


@pytest.mark.parametrize(
    ("kind", "value"),
    [
        (NANOS, lambda it: it),
        (pa.list_(NANOS), lambda it: [it]),
        (pa.list_(NANOS, 1), lambda it: [it]),
        (pa.struct({"at": NANOS}), lambda it: {"at": it}),
        (pa.map_(pa.string(), NANOS), lambda it: [("at", it)]),
    ],
)
def test_a_zoned_time_is_refused_and_not_cut_to_microseconds(lake, kind, value):
    table = lake.create_table("t", pa.schema({"id": pa.int64(), "v": kind}))
    for id, nanos in (1, 1000), (2, 1001):
        table.append({"id": [id], "v": pa.array([value(nanos)], kind)})
    relation = table.scan().to_duckdb(duckdb.connect())
    assert relation.project("id").fetchall() == [(1,), (2,)]
    assert ".000001" in relation.filter("id = 1").project("v::TEXT").fetchall()[0][0]
    with pytest.raises(duckdb.Error, match="would lose data"):
        relation.fetchall()
