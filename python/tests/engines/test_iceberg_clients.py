"""A Java client is served only with the settings that make it safe."""

import shutil
import time

import ledgerline as ll
import pyarrow as pa
import pytest
import requests
from conftest import SCHEMA, ids, rows

from engines import TOKEN, Catalog
from engines.test_iceberg_write import prepare

JAVA = {"x-client-version": "Apache Iceberg", "user-agent": "Apache-HttpClient/5 (Java/17.0.1)"}
BEARER = {"Authorization": f"Bearer {TOKEN}"}
UNCACHED = {"x-ledgerline-cache-enabled": "false"}
SETTINGS = ["token=TOKEN", "cache-enabled=false", "header.x-ledgerline-cache-enabled=false"]
ROW = pa.table({"a": [1], "b": [2], "s": [{"x": 3, "y": 4}]})


def names_the_settings(text):
    return all(f"spark.sql.catalog.lake.{setting}" in text for setting in SETTINGS)


class Spark:
    """Sends what one session of Spark does about the table `t`."""

    def __init__(self, catalog):
        self.catalog, self.url = catalog, f"{catalog.url}/v1/namespaces/default/tables/t"
        self.headers = JAVA | BEARER | UNCACHED
        config = requests.get(f"{catalog.url}/v1/config", headers=self.headers).json()
        self.headers |= {key.removeprefix("header."): it for key, it in config["overrides"].items()}

    def open(self, suffix=""):
        return requests.get(f"{self.url}{suffix}?snapshots=all", headers=self.headers).json()

    def commit(self, load, write, headers=None, **summary):
        def as_spark(transaction):
            transaction._table.metadata.properties.update(load["metadata"]["properties"])
            write(transaction, {"spark.app.id": "job", **summary})

        handle = self.headers | {"Authorization": f"Bearer {load['config']['token']}"}
        requests.get(self.url, headers=handle)
        change = prepare(self.catalog, "t", as_spark)
        return requests.post(self.url, json=change, headers=handle | (headers or {}))

    def copy_a_row(self, load=None, **summary):
        row = self.catalog.lake.table("t").scan().to_arrow().slice(0, 1)
        return self.commit(load or self.open(), lambda it, notes: it.append(row, notes), **summary)


@pytest.mark.parametrize(
    ("given", "status"),
    [(BEARER, 400), (BEARER | {"x-ledgerline-cache-enabled": "true"}, 400), (UNCACHED, 401)],
)
def test_a_java_client_that_lacks_a_setting_is_told_them_as_it_connects(catalog, given, status):
    answer = requests.get(f"{catalog.url}/v1/config", headers=JAVA | given)
    assert (answer.status_code, names_the_settings(answer.text)) == (status, True)


def test_a_java_client_needs_a_token_though_the_catalog_asks_for_none(catalog, monkeypatch):
    catalog.lake.create_table("t", SCHEMA)
    monkeypatch.setenv("LEDGERLINE_NO_TOKEN", "1")
    catalog.tokens = {}
    catalog.restart()
    trino = JAVA | {"user-agent": "Apache-HttpClient/5 (Java/25)"}
    config, table = f"{catalog.url}/v1/config", f"{catalog.url}/v1/namespaces/default/tables/t"
    assert names_the_settings(requests.get(config, headers=JAVA | UNCACHED).text)
    assert [requests.get(url, headers=trino).status_code for url in (config, table)] == [200, 200]
    assert "oauth2.token" in requests.delete(table, headers=trino).text
    assert catalog.lake.tables() == ["t"]
    assert requests.delete(table, headers=trino | {"Authorization": "Bearer any"}).ok


@pytest.mark.parametrize(
    "lack", [BEARER, {"x-ledgerline-cache-enabled": None}, {"x-ledgerline-client": None}], ids=str
)
@pytest.mark.parametrize("write", ["append", "overwrite", "delete"])
def test_a_spark_that_connected_without_its_settings_cannot_commit(catalog, lack, write):
    """It may have connected to an earlier release, or have its token in a header of its own."""
    native, spark = catalog.lake.create_table("t", SCHEMA), Spark(catalog)
    native.append(rows(1))
    what = "true" if write == "delete" else rows(2)
    answer = spark.commit(
        spark.open(), lambda it, notes: getattr(it, write)(what, snapshot_properties=notes), lack
    )
    assert (answer.status_code, names_the_settings(answer.text)) == (400, True)
    assert ids(native.scan()) == [1]


def move(catalog):
    catalog.load("t").update_schema().move_first("b").commit()


def swap_names(catalog):
    for names in ("a", "c"), ("b", "a"), ("c", "b"):
        catalog.lake.table("t").rename_column(*names)


def replace_a_column(catalog):
    catalog.lake.table("t").drop_column("a")
    catalog.lake.table("t").add_column(pa.field("a", pa.int64()))


def replace_a_member(catalog):
    catalog.lake.table("t").drop_column("s.x")
    catalog.lake.table("t").add_column(pa.field("x", pa.int64()), within="s")


def move_and_move_back(catalog):
    for first in "ba":
        for _ in range(3):
            catalog.lake.table("t").append(ROW)
        catalog.load("t").update_schema().move_first(first).commit()


@pytest.mark.parametrize(
    "change", [move, swap_names, replace_a_column, replace_a_member, move_and_move_back]
)
def test_spark_cannot_write_by_position_once_columns_have_changed_places(catalog, change):
    """However many loads surround the write's own, and however often it is sent."""
    native = catalog.lake.create_table("t", ROW.schema)
    native.append(ROW)
    spark = Spark(catalog)
    assert spark.copy_a_row().ok
    change(catalog)
    version = native.version()
    for load in [spark.open() for _ in range(3)]:
        assert "changed places" in spark.copy_a_row(load).text
    assert native.version() == version
    batch = {"spark.sql.streaming.queryId": "q", "spark.sql.streaming.epochId": "0"}
    assert spark.copy_a_row(**batch).ok
    later = Spark(catalog)
    later.open("@v1")
    assert later.copy_a_row().ok


def test_spark_writes_on_after_changes_that_move_no_value(catalog):
    spark, native = Spark(catalog), catalog.lake.create_table("t", ROW.schema)
    native.append(ROW)
    for change in [
        lambda: native.configure(properties={"a": "b"}),
        lambda: native.add_column(pa.field("c", pa.int32())),
        lambda: native.rename_column("a", "first"),
        lambda: native.widen_column("c", pa.int64()),
        lambda: native.drop_column("c"),
        lambda: native.drop_column("first"),
    ]:
        change()
        spark.copy_a_row().raise_for_status()


@pytest.mark.parametrize("fault", ["lost notes", "wrong clock", "expired versions"])
def test_a_move_of_columns_is_not_forgotten(shared_cluster, folder, fault):
    with Catalog(str(folder)) as catalog:
        native = catalog.lake.create_table("t", ROW.schema, retention=0.001)
        native.append(ROW)
        spark = Spark(catalog)
        spark.open()
        move(catalog)
        native.append(ROW)
        if fault == "lost notes":
            shutil.rmtree(*folder.glob("tables/*/iceberg"))
        elif fault == "wrong clock":
            spark.headers["x-ledgerline-connected"] = str(time.time_ns() // 1000)
        else:
            time.sleep(0.01)
            ll.open(folder).table("t").vacuum()
        catalog.restart()
        assert "changed places" in spark.copy_a_row().text
        assert Spark(catalog).copy_a_row().ok
