"""Polars' sink, and a job's own snapshot properties."""

import polars as pl
import pyarrow as pa
import pytest
from conftest import SCHEMA, ids, rows
from pyiceberg.exceptions import RESTError

from engines import by_id
from engines.test_iceberg_write import prepare, send


def send_as_pyiceberg(catalog, change):
    """With no load after it."""
    url, body = f"{catalog.url}/v1/transactions/commit", {"table-changes": [change]}
    return catalog.pyiceberg()._session.post(url, json=body).status_code


def values_of(catalog, key):
    """Newest first, as a job would look for its last run."""
    summaries = [it.summary for it in reversed(catalog.load("t").snapshots())]
    return [it[key] for it in summaries if it[key] is not None]


@pytest.mark.parametrize("key", [[], ["id"]])
def test_polars_appends_and_overwrites_beside_a_null(catalog, key):
    table = catalog.lake.create_table("t", SCHEMA, key=key)
    table.append(pa.table({"id": [1, 2, 3], "depot": ["oslo", None, "bern"]}))

    def sink(new, **options):
        pl.from_arrow(new).lazy().sink_iceberg(catalog.load("t"), **options)
        catalog.check("t", table.scan())
        return ids(table.scan())

    assert sink(rows(4), mode="append") == [1, 2, 3, 4]
    others = pl.col("depot") != "oslo"
    assert sink(rows(5, depot="riga"), mode="overwrite", overwrite_filter=others) == [1, 2, 4, 5]
    assert sink(rows(1, 6), mode="overwrite") == [1, 6]
    assert by_id(table.scan().to_arrow()) == by_id(rows(1, 6))


@pytest.mark.parametrize("name", ["run", "app-id", "total-batches", "partitions.mine"])
def test_a_snapshot_property_becomes_a_label_and_is_shown_again(catalog, name):
    table = catalog.lake.create_table("t", SCHEMA, key=["id"])
    (engine := catalog.load("t")).append(rows(1), {name: "1"})
    assert engine.current_snapshot().summary[name] == "1"
    for run in 2, 3:
        change = prepare(catalog, "t", lambda t, run=run: t.append(rows(run), {name: str(run)}))
        assert send_as_pyiceberg(catalog, change) == 204
        table.append(rows(10 + run))
    assert [it.labels.get(name) for it in table.history()[:5]] == [None, "3", None, "2", "1"]
    assert values_of(catalog, name) == ["3", "2", "1"]
    catalog.forget("t")
    assert values_of(catalog, name) == ["3", "2", "1"]
    assert ids(catalog.load("t").incremental_append_scan()) == [1, 2, 3, 12, 13]


def test_no_value_is_shown_that_an_unread_commit_may_have_replaced(catalog):
    limit = {"ledgerline.incremental-commits": "2"}
    table = catalog.lake.create_table("t", SCHEMA, key=["id"], properties=limit)
    catalog.load("t").append(rows(1), {"run": "1"})
    change = prepare(catalog, "t", lambda t: t.append(rows(2), {"run": "2"}))
    assert send_as_pyiceberg(catalog, change) == 204
    for id in 3, 4:
        table.append(rows(id))
    assert values_of(catalog, "run") == []
    with pytest.raises(RESTError, match="of version 2 is no longer shown"):
        catalog.load("t").append(rows(1), {"run": "1"})
    catalog.load("t").append(rows(5), {"other": "1"})
    assert ids(table.scan()) == [1, 2, 3, 4, 5]


def test_a_client_that_is_shown_no_snapshot_property_may_set_none(catalog):
    table = catalog.lake.create_table("t", SCHEMA)
    change = prepare(catalog, "t", lambda t: t.append(rows(1), {"run": "1"}))
    assert (send(catalog, change), table.version()) == (406, 0)


@pytest.mark.parametrize("given", [{"run": "x" * 3000}, {"ledgerline.replace": "true"}])
def test_a_snapshot_property_that_no_label_can_be_is_refused(catalog, given):
    table = catalog.lake.create_table("t", SCHEMA)
    with pytest.raises(RESTError, match=r"labels|no effect"):
        catalog.load("t").append(rows(1), given)
    assert table.version() == 0
