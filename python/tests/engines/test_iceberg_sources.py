"""A job that reads by one load and writes by another undoes nothing that came between them."""

import contextlib
import itertools

import polars as pl
import pytest
from conftest import SCHEMA, ids, rows
from polars.io.iceberg import IcebergCatalogConfig
from pyiceberg.exceptions import (
    BadRequestError,
    CommitFailedException,
    RESTError,
    ValidationException,
)

from engines import Catalog, whole
from engines.row_changes import contents

NAME = "default.t"
REFUSALS = BadRequestError, CommitFailedException, ValidationException
RIVALS = {
    "append": lambda table: table.append(rows(3)),
    "upsert": lambda table: table.upsert(rows(1, 3, depot="bern")),
    "update": lambda table: table.update({"kg": "500"}, "id = 1"),
    "delete": lambda table: table.delete("id = 2"),
    "truncate": lambda table: table.delete("true"),
    "restore": lambda table: table.restore(1),
}


def filled(lake, name="t", **options):
    table = lake.create_table(name, SCHEMA, **options)
    table.append(rows(1))
    table.append(rows(2, depot="riga"))
    return table


def plus_one(table):
    return [(id, depot, kg + 1) for id, depot, kg in table]


def add_one_by_polars(client, name):
    frame = pl.scan_iceberg(name, catalog=client).with_columns(pl.col("kg") + 1)
    frame.sink_iceberg(name, mode="overwrite", catalog=client)


def add_one_by_sql(client, name):
    context = pl.SQLContext(eager=True)
    context.register_catalog("lake", client)
    context.execute(f"INSERT OVERWRITE lake.{name} SELECT id, depot, kg + 1 AS kg FROM lake.{name}")


def add_one_by_pyiceberg(client, name):
    frame = pl.from_arrow(client.load_table(name).scan().to_arrow())
    client.load_table(name).overwrite(frame.with_columns(pl.col("kg") + 1).to_arrow().cast(SCHEMA))


@pytest.mark.parametrize("job", [add_one_by_polars, add_one_by_sql, add_one_by_pyiceberg])
@pytest.mark.parametrize("rival", ["append", "upsert", "delete"])
def test_a_rival_before_any_request_of_an_overwrite_from_itself_is_kept(catalog, job, rival):
    numbers, outcomes = itertools.count(), []
    with whole.meddled(catalog) as meddler:
        for arm in meddler.turns():
            table = filled(catalog.lake, f"t{next(numbers)}", key=["id"])
            before, after = contents(table), []
            arm(lambda t=table, after=after: (RIVALS[rival](t), after.extend(contents(t))))
            try:
                job(catalog.pyiceberg(), f"default.{table.name}")
            except REFUSALS:
                outcomes.append(False)
                assert contents(table) == after
                continue
            outcomes.append(True)
            came_last = [*plus_one(before), (3, "oslo", 30.0)] if rival == "append" else None
            assert contents(table) in (plus_one(after or before), came_last)
    assert outcomes[0] and outcomes[-1] and not all(outcomes)


@pytest.mark.parametrize("rival", RIVALS)
@pytest.mark.parametrize("server", ["same", "restarted", "another"])
def test_an_overwrite_from_an_older_load_is_refused_until_it_starts_afresh(catalog, rival, server):
    table, client = filled(catalog.lake, key=["id"]), catalog.pyiceberg()
    frame = pl.scan_iceberg(client.load_table(NAME)).with_columns(pl.col("kg") + 1)
    RIVALS[rival](table)
    expected = contents(table)
    with contextlib.ExitStack() as stack:
        if server == "restarted":
            catalog.restart()
        if server == "another":
            client.uri = stack.enter_context(Catalog(catalog.uri)).url
        for _ in range(2):
            with pytest.raises(BadRequestError, match="new catalog object"):
                frame.sink_iceberg(client.load_table(NAME), mode="overwrite")
    assert contents(table) == expected
    add_one_by_polars(catalog.pyiceberg(), NAME)
    assert contents(table) == plus_one(expected)


def test_catalog_objects_that_polars_makes_from_one_config_are_one_client(catalog):
    table = filled(catalog.lake, key=["id"])
    config = IcebergCatalogConfig.from_catalog(catalog.pyiceberg())
    add_one_by_polars(config, NAME)
    frame = pl.scan_iceberg(NAME, catalog=config).collect().lazy()
    table.append(rows(3))
    with pytest.raises(BadRequestError, match="new catalog object"):
        frame.sink_iceberg(NAME, mode="overwrite", catalog=config)
    assert [kg for _, _, kg in contents(table)] == [11, 21, 30]


def test_a_write_of_its_own_does_not_make_a_client_forget_a_load(catalog):
    table, client = filled(catalog.lake, key=["id"]), catalog.pyiceberg()
    old = client.load_table(NAME).scan().to_arrow()
    table.delete("id = 2")
    client.load_table(NAME).append(rows(7))
    for new in old, old.slice(0, 0):
        with pytest.raises(BadRequestError):
            client.load_table(NAME).overwrite(new)
    assert ids(table.scan()) == [1, 7]


@pytest.mark.parametrize("key", [[], ["id"]])
def test_a_client_is_not_refused_for_its_own_writes_or_for_compaction(catalog, key):
    table, client = filled(catalog.lake, key=key), catalog.pyiceberg()
    for id in 3, 4, 5:
        add_one_by_polars(client, NAME)
        client.load_table(NAME).append(rows(id))
        table.compact(effort="full")
        table.configure(properties={"run": str(id)})
    assert [kg for _, _, kg in contents(table)] == [13, 23, 32, 41, 50]


@pytest.mark.parametrize("key", [[], ["id"]])
def test_only_a_change_within_its_range_refuses_an_overwrite(catalog, key):
    table, client, where = filled(catalog.lake, key=key), catalog.pyiceberg(), "depot = 'riga'"

    def overwrite():
        new = rows(2, depot="riga")
        client.load_table(NAME).overwrite(new, where, {"ledgerline.replaces": where})

    for id in 100, 101:
        overwrite()
        for other in range(id * 100, id * 100 + 70):
            table.append(rows(other))
        table.update({"kg": "0"}, f"id = {id * 100}")
    overwrite()
    table.append(rows(7, depot="riga"))
    with pytest.raises(BadRequestError):
        overwrite()
    assert ids(table.scan(where=where)) == [2, 7]


@pytest.mark.parametrize("key", [[], ["id"]])
def test_an_append_of_rows_that_an_older_load_lacked_doubles_none(catalog, key):
    table, client = filled(catalog.lake, key=key), catalog.pyiceberg()
    old = pl.scan_iceberg(client.load_table(NAME))

    def add_if_missing(id):
        new = pl.from_arrow(rows(id)).lazy().join(old, on="id", how="anti")
        new.sink_iceberg(NAME, mode="append", catalog=client)

    table.append(rows(5))
    add_if_missing(6)
    catalog.lake.sql("""MERGE INTO t USING (SELECT 7 AS id) s ON t.id = s.id
                        WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id)""")
    with pytest.raises(BadRequestError):
        add_if_missing(7)
    assert ids(table.scan()) == [1, 2, 5, 6, 7]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the table has only 1 and 2")
def test_threads_that_share_a_catalog_object_do_not_undo_each_others_writes(catalog):
    """One thread that reads, appends and then overwrites sends the same, and means it."""
    table, client = filled(catalog.lake), catalog.pyiceberg()
    frame = pl.scan_iceberg(client.load_table(NAME))
    client.load_table(NAME).append(rows(3))
    with contextlib.suppress(RESTError):
        frame.sink_iceberg(NAME, mode="overwrite", catalog=client)
    assert ids(table.scan()) == [1, 2, 3]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the table has only 1 and 2")
def test_polars_overwrite_through_the_default_catalog_undoes_nothing(catalog, monkeypatch):
    """Each call that is given no catalog makes a new one, as two unrelated jobs would."""
    table = filled(catalog.lake)
    monkeypatch.setattr("pyiceberg.catalog.load_catalog", catalog.pyiceberg)
    frame = pl.scan_iceberg(NAME).collect().lazy()
    table.append(rows(3))
    with contextlib.suppress(RESTError):
        frame.sink_iceberg(NAME, mode="overwrite")
    assert ids(table.scan()) == [1, 2, 3]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the deleted row is back")
@pytest.mark.parametrize("way", ["upsert", "new key"])
def test_a_write_from_an_older_load_brings_back_no_deleted_row(catalog, way):
    table, client = filled(catalog.lake, key=["id"]), catalog.pyiceberg()
    table.append(rows(3, depot="riga"))
    old = client.load_table(NAME).scan("depot = 'riga'").to_arrow()
    table.delete("id = 2")
    with contextlib.suppress(RESTError):
        if way == "upsert":
            client.load_table(NAME).upsert(old, ["id"])
        else:
            moved = rows(*(id + 100 for id in old["id"].to_pylist()), depot="riga")
            client.load_table(NAME).overwrite(moved, "depot = 'riga'")
    assert len(ids(table.scan())) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the table has only 1 and 2")
def test_a_frame_does_not_overwrite_a_table_that_has_taken_its_tables_name(catalog):
    filled(catalog.lake)
    client = catalog.pyiceberg()
    frame = pl.scan_iceberg(NAME, catalog=client).collect().lazy()
    catalog.lake.drop_table("t")
    table = filled(catalog.lake)
    table.append(rows(3))
    with contextlib.suppress(RESTError):
        frame.sink_iceberg(NAME, mode="overwrite", catalog=client)
    assert ids(table.scan()) == [1, 2, 3]
