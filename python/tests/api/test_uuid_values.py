"""A `UUID` among Python's values is not taken for its text where bytes are meant."""

from uuid import UUID

import ledgerline as ll
import pandas as pd
import pyarrow as pa
import pytest

ONE, TWO = UUID(int=1), UUID(int=2)
DELETE_OTHERS = "DELETE FROM t WHERE k NOT IN (SELECT {} FROM f)"


def filled(lake, kind="BYTEA"):
    lake.sql(f"CREATE TABLE t (k {kind} PRIMARY KEY, i INT)")
    lake.table("t").append({"k": [ONE, TWO], "i": [1, 2]})
    return lake.table("t")


@pytest.mark.parametrize(
    "form", [dict, pd.DataFrame, lambda it: pd.DataFrame(it).to_dict("records")]
)
@pytest.mark.parametrize("other", [[[TWO], []], [str(TWO), TWO], [{"u": ONE}, {"u": TWO}]])
def test_a_column_of_uuids_stays_one_whatever_the_others_hold(lake, form, other):
    table = filled(lake)
    lake.sql(DELETE_OTHERS.format("k"), tables={"f": form({"k": [ONE, TWO], "other": other})})
    assert table.scan().count() == 2


@pytest.mark.parametrize("form", [dict, pd.DataFrame])
def test_a_uuid_after_bytes_is_refused(lake, form):
    table, keys = filled(lake), [ONE.bytes, TWO]
    with pytest.raises(ll.InvalidInputError, match="both bytes and UUIDs"):
        table.upsert(form({"k": keys, "i": [5, 6]}))
    with pytest.raises(ll.InvalidInputError, match="both bytes and UUIDs"):
        table.delete(keys=form({"k": keys}))
    with pytest.raises(ll.InvalidInputError, match="both bytes and UUIDs"):
        lake.sql("FROM f", tables={"f": form({"k": [[key] for key in keys]})})
    assert table.version() == 1


@pytest.mark.parametrize("kind", ["BYTEA", "UUID", "TEXT"])
@pytest.mark.parametrize(
    "form", [dict, pd.DataFrame, lambda it: pd.DataFrame(it).to_dict("records")]
)
@pytest.mark.parametrize(
    "keys, values",
    [
        ("unnest(k)", [[ONE], None, [], [None, TWO]]),
        ("k.u", [{"u": ONE, "n": "a"}, None, {"u": TWO}]),
        ("k[1]['u'][1]", [[{"u": [ONE]}], [None], [{"u": [TWO]}, {"u": None}]]),
        ("k", [str(ONE), TWO]),
    ],
)
def test_a_frames_uuids_match_at_any_depth(lake, kind, form, keys, values):
    lake.sql(f"CREATE TABLE t (k {kind})")
    stored = [it if kind != "TEXT" else str(it) for it in (ONE, TWO, UUID(int=3))]
    lake.table("t").append({"k": stored})
    given = f"SELECT u FROM (SELECT {keys} AS u FROM f) s WHERE u IS NOT NULL"
    lake.sql(f"DELETE FROM t WHERE k NOT IN ({given})", tables={"f": form({"k": values})})
    assert lake.table("t").scan().count() == 2


def test_nested_uuids_still_go_into_lists_of_text(lake):
    lake.sql("CREATE TABLE t (k TEXT[])")
    lake.table("t").append({"k": [[ONE]]})
    lake.sql("INSERT INTO t SELECT k FROM f", tables={"f": {"k": [[ONE]]}})
    assert lake.table("t").scan().to_arrow()["k"].to_pylist() == [[str(ONE)]] * 2


def test_a_frame_with_uuids_beside_other_text_is_refused(lake):
    with pytest.raises(ll.InvalidInputError, match="'k' has both UUIDs and other text"):
        lake.sql("FROM f", tables={"f": {"k": [[ONE, "oslo"]]}})


def test_duckdb_joins_relations_on_a_uuid(lake):
    scan = filled(lake, "UUID").scan()
    joined = scan.to_duckdb().set_alias("a").join(scan.to_duckdb().set_alias("b"), "k")
    assert sorted(joined.fetchall()) == [(ONE, 1, 1), (TWO, 2, 2)]
    assert scan.to_duckdb().filter(f"k IN ('{TWO}', '{UUID(int=3)}')").fetchall() == [(TWO, 2)]


def test_an_iterator_keeps_its_values_beside_uuids_that_are_spelt(lake):
    table = filled(lake, "UUID")
    table.upsert({"k": [str(ONE), TWO], "i": iter([5, 6])})
    assert table.scan().to_arrow().to_pydict() == {"k": [ONE, TWO], "i": [5, 6]}


@pytest.mark.parametrize("kind", [pa.uuid(), pa.binary(16)])
@pytest.mark.parametrize("nullable", [True, False])
def test_a_null_struct_may_stand_beside_one_with_bytes_of_a_fixed_length(lake, kind, nullable):
    schema = pa.schema({"id": pa.int64(), "s": pa.struct([pa.field("x", kind, nullable)])})
    table, value = lake.create_table("t", schema), ONE
    table.append([{"id": 1, "s": {"x": value.bytes}}, {"id": 2, "s": None}])
    with pytest.raises(ll.InvalidInputError, match='"x" must be'):
        table.append([{"id": 3, "s": {"x": b""}}, {"id": 4, "s": None}])
    saved = table.scan().to_arrow().sort_by("id")["s"].to_pylist()
    assert saved == [{"x": value if kind == pa.uuid() else value.bytes}, None]
