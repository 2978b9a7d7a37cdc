"""The project in examples/dbt, on Trino. dbt itself lies in .tools/dbt."""

import json
import os
import shutil
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path

import ledgerline as ll
import pytest
from conftest import SCHEMA, rows

from engines import ROOT, Catalog
from engines.test_trino import start_trino

pytestmark = [pytest.mark.engines, pytest.mark.timeout(900)]


def dbt(project: Path, port: int, *arguments: str) -> list[str]:
    """Runs a command, which must succeed, and gives the status of each of its nodes."""
    settings = {"PYTHONPATH": str(ROOT / ".tools/dbt"), "TRINO_PORT": str(port)}
    settings |= {"DO_NOT_TRACK": "1", "DBT_VERSION_CHECK": "false"}
    run = [sys.executable, "-m", "dbt.cli.main", *arguments, "--profiles-dir", "."]
    subprocess.run(run, cwd=project, env=os.environ | settings, check=True)
    results = json.loads((project / "target/run_results.json").read_text())["results"]
    return sorted(result["status"] for result in results)


def found(lake: ll.Lake, query: str) -> Iterable[tuple[object, ...]]:
    return [
        tuple(row.values()) for row in lake.sql(f"{query} ORDER BY 1, 2").to_arrow().to_pylist()
    ]


def test_a_project_runs_twice_on_trino(catalog: Catalog, tmp_path: Path) -> None:
    lake, project = catalog.lake, shutil.copytree(ROOT / "examples/dbt", tmp_path / "dbt")
    shipments = lake.create_table("shipments", SCHEMA, key=["id"])
    shipments.append(rows(1, 2))
    shipments.append(rows(3, depot="riga"))
    passed = ["pass"] * 6 + ["success"] * 7
    with start_trino(catalog, tmp_path) as trino:
        port = trino.call("port", "")
        assert dbt(project, port, "build") == passed
        first = lake.table("marts.totals").version()
        shipments.update({"kg": "99"}, "id = 2")
        shipments.append(rows(4, depot="bern"))
        shipments.delete("id = 1")
        assert dbt(project, port, "build") == passed
        assert trino.sql("SELECT id, country FROM marts.located ORDER BY id") == [
            [2, "NO"],
            [3, "LV"],
            [4, "CH"],
        ]

    totals = "SELECT * FROM marts.totals"
    assert found(lake, totals) == [("CH", 1, 40), ("LV", 1, 30), ("NO", 1, 99)]
    assert found(lake, f"{totals} VERSION AS OF {first}") == [("LV", 1, 30), ("NO", 2, 30)]
    assert found(lake, "SELECT * FROM marts.heavy") == [(2, 99), (3, 30), (4, 40)]
    assert found(lake, "SELECT id, kg FROM marts.latest") == [(1, 10), (2, 99), (3, 30), (4, 40)]
    arrivals = [(1, "oslo"), (2, "oslo"), (3, "riga"), (4, "bern")]
    assert found(lake, "SELECT * FROM marts.arrivals") == arrivals
    weights = [(1, 10, True), (2, 20, False), (2, 99, True), (3, 30, True), (4, 40, True)]
    assert found(lake, "SELECT id, kg, dbt_valid_to IS NULL FROM marts.weights") == weights
    assert lake.views() == ["marts.located"]
    names = ["arrivals", "depots", "heavy", "latest", "totals", "weights"]
    assert lake.tables() == [*(f"marts.{name}" for name in names), "shipments"]
    lake.verify()
