"""Retakes docs/console.png in Chromium, from a lake that is being written to.

.tools/bin/python scripts/picture-console.py
"""

import contextlib
import itertools
import os
import random
import shutil
import sys
import tempfile
import threading
import time
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path

import ledgerline as ll
import pyarrow as pa
from playwright.sync_api import sync_playwright

ROOT = Path(__file__).parent.parent
sys.path.append(str(ROOT / "python/tests"))
from conftest import Server, running_cluster  # noqa: E402

LAKE = "s3://corvid/lake"
TABLES = "claims customs depots drivers fuel gps_pings invoices pallets routes shipments tariffs"
RATES = {"oslo": 6, "hamburg": 4, "lyon": 2.5, "gdansk": 2, "turin": 1.5, "porto": 1}
IDS = itertools.count()
DONE = threading.Event()


def rows(count: int, depot: str = "oslo") -> pa.Table:
    now = datetime.now(UTC)
    return pa.table(
        {
            "id": [next(IDS) for _ in range(count)],
            "day": [now.date()] * count,
            "depot": [depot] * count,
            "kg": [random.random() * 900 for _ in range(count)],
            "fee": pa.array([Decimal("12.50")] * count, pa.decimal128(12, 2)),
            "scanned_at": [now] * count,
        }
    )


def repeat(rate: float, write) -> None:
    def run():
        lake = ll.open(LAKE)
        for number in itertools.count():
            if DONE.wait(random.expovariate(rate)):
                return
            write(lake, number)

    threading.Thread(target=run, daemon=True).start()


def scanner(depot: str):
    return lambda lake, number: lake.table("shipments").append(
        rows(random.randint(20, 200), depot), writer=f"scanner-{depot}", sequence=number
    )


def bill(lake: ll.Lake, number: int) -> None:
    with lake.transaction() as transaction:
        for name in ["shipments", "invoices", "customs"][: 2 + number % 2]:
            transaction.table(name).append(rows(12), writer="billing", sequence=number)


def take_picture() -> None:
    lake = ll.open(LAKE, create=True)
    for name in TABLES.split():
        lake.create_table(name, rows(1).schema, key=["id"], partition_by=["day"])
    for count in [400_000, 150_000, 90_000, 30_000, 30_000, 9_000, 8_000, 7_000]:
        lake.table("shipments").append(rows(count))
    lake.snapshot().pin("december-close")

    with contextlib.ExitStack() as stack:
        for _ in range(2):
            stack.enter_context(Server("--lake", LAKE, "relay")).wait_until_healthy()
        console = stack.enter_context(Server("--lake", LAKE, "console"))
        stack.callback(DONE.set)
        for depot, rate in RATES.items():
            repeat(rate, scanner(depot))
        repeat(3, bill)
        repeat(7, lambda lake, _: lake.table("gps_pings").append(rows(50)))
        time.sleep(40)
        chromium = stack.enter_context(sync_playwright()).chromium
        browser = chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(viewport={"width": 1440, "height": 900})
        page.goto(f"{console.url}/#shipments")
        page.wait_for_load_state("networkidle")
        page.screenshot(path=ROOT / "docs/console.png", full_page=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, running_cluster(Path(folder)) as cluster:
        nodes = cluster("status")["nodes"]
        os.environ["AWS_ENDPOINT_URL"] = ",".join(node["endpoint"] for node in nodes)
        take_picture()
