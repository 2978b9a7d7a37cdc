"""Trino and Spark with no key to the bucket. One test each, as a JVM starts slowly."""

import time
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import SCHEMA, UPLOADING, ids, rows
from gateway import gateway

from engines import JVM, ROOT, Engine, EngineError
from engines.test_trino import start_trino
from engines.users import Guarded, guarded, on_each_store

__all__ = ["guarded"]

pytestmark = [pytest.mark.engines, pytest.mark.timeout(900)]


class BriefKeys:
    """A catalog whose keys last 20 s. Ceph lends for no less than 15 minutes."""

    def __init__(self, guarded: Guarded) -> None:
        self.guarded, self.is_stalling = guarded, False
        upstream = guarded.serve("--lend-for", "20s").url
        guarded.url = guarded.stack.enter_context(gateway(upstream, self.pass_on))

    def pass_on(self, _: str, path: str, forward: Callable[[], object]) -> object:
        reply = forward()
        if self.is_stalling and path.endswith("/sales/tables"):
            self.is_stalling = False
            time.sleep(21)
        return reply

    def check_a_long_query(self, sql: Callable[[str], object]) -> None:
        """It is held up once it has both of its tables, until their keys have expired."""
        lake = self.guarded.lake
        lake.create_table("sales.long", SCHEMA, properties=UPLOADING).append(rows(1, 2))
        lake.grant("read", tables="sales.long", users="ada")
        self.is_stalling = True
        sql("CREATE TABLE lake.sales.late AS SELECT * FROM lake.sales.long")
        assert not self.is_stalling and ids(lake.table("sales.late").scan()) == [1, 2]


def check_writes(guarded: Guarded, sql: Callable[[str], object]) -> None:
    lake = guarded.lake
    lake.grant("read", tables="sales.orders", users="ada")
    sql("SELECT sum(kg) FROM lake.sales.orders")
    for statement in "SELECT * FROM lake.hr.pay", "INSERT INTO lake.sales.orders VALUES (3, '', 1)":
        with pytest.raises(EngineError, match=r"(?i)does not exist|cannot be found|403|denied"):
            sql(statement)
    lake.grant("write", tables="sales.orders", users="ada")
    lake.grant("create", namespaces="sales", users="ada")
    sql("INSERT INTO lake.sales.orders VALUES (3, 'bern', 1)")
    sql("UPDATE lake.sales.orders SET kg = 0 WHERE id = 1")
    sql("CREATE TABLE lake.sales.light AS SELECT * FROM lake.sales.orders WHERE kg < 5")
    assert ids(lake.table("sales.light").scan()) == [1, 3]
    assert {it.user for it in lake.table("sales.orders").history(2)} == {"ada"}
    sql("DROP TABLE lake.sales.light")


@on_each_store
def test_trino_with_no_key(guarded: Guarded, tmp_path: Path) -> None:
    lake = guarded.lake
    brief = None if guarded.is_ceph else BriefKeys(guarded)
    lake.grant("impersonate", whole_lake=True, users="trino")
    lake.grant("read", tables="hr.pay", users="boss")
    lake.grant("create", namespaces="sales", users="boss")
    identity = {
        "iceberg.rest-catalog.oauth2.token": guarded.issuer.token("trino"),
        "iceberg.rest-catalog.session": "USER",
        "iceberg.rest-catalog.vended-credentials-enabled": "true",
    }
    with start_trino(guarded, tmp_path, identity) as trino:

        def sql(text: str, user: str = "ada") -> object:
            return trino.call("sql", text, user)

        check_writes(guarded, sql)
        assert sql("SHOW SCHEMAS FROM lake") == [
            [it] for it in ("default", "information_schema", "sales", "system")
        ]
        sql("CREATE VIEW lake.sales.pay SECURITY DEFINER AS SELECT id FROM lake.hr.pay", "boss")
        lake.grant("read", tables="sales.pay", users="ada")
        assert sorted(sql("SELECT * FROM lake.sales.pay", "boss")) == [[101], [102]]
        with pytest.raises(EngineError, match="Schema 'hr' does not exist"):
            sql("SELECT * FROM lake.sales.pay")
        if brief:
            brief.check_a_long_query(sql)
        lake.revoke(["read", "write"], tables="sales.orders", users="ada")
        with pytest.raises(EngineError, match="does not exist"):
            sql("SELECT * FROM lake.sales.orders")
    assert {it.get("actor") for it in guarded.audit() if it.get("user") == "ada"} == {"trino"}


@on_each_store
def test_spark_with_no_key(guarded: Guarded, tmp_path: Path) -> None:
    brief = None if guarded.is_ceph else BriefKeys(guarded)
    settings = {"CATALOG": guarded.url, "LEDGERLINE_ICEBERG_TOKEN": guarded.issuer.token("ada")}
    settings |= {"SPARK_LOCAL_IP": "127.0.0.1", "SPARK_LOCAL_DIRS": str(tmp_path)}
    flags = ["--conf", "spark.ui.enabled=false", "--conf", "spark.sql.shuffle.partitions=2"]
    submit = [ROOT / "examples/spark-submit", *flags, JVM / "spark_driver.py"]
    with Engine(submit, tmp_path, settings | {"MASTER": "local-cluster[1,1,1024]"}) as spark:
        check_writes(guarded, spark.sql)
        if brief:
            brief.check_a_long_query(spark.sql)
