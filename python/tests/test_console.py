"""The console's page, as Chromium draws it."""

import html
import os
import re
import shutil
import subprocess

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import SCHEMA, command, rows

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser")
FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--virtual-time-budget=1500",
    "--dump-dom",
]
HOSTILE = "<img src=x onerror=alert(1)>"

pytestmark = pytest.mark.skipif(not CHROMIUM, reason="chromium is not installed")


@pytest.fixture
def draw(tmp_path):
    """Starts a console, gives the document that the browser makes of it, and stops it."""

    def run(folder, fragment, *flags):
        arguments = [command(), "--lake", folder, "console", *flags]
        with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as console:
            try:
                url = f"{console.stdout.readline().strip()}/#{fragment}"
                browser = [CHROMIUM, *FLAGS, f"--user-data-dir={tmp_path / 'browser'}", url]
                browser += ["--no-sandbox"] if os.geteuid() == 0 else []
                page = subprocess.run(browser, capture_output=True, text=True, check=True).stdout
            finally:
                console.terminate()
        assert console.returncode == 0
        return page

    return run


def test_it_shows_a_table_and_takes_nothing_in_the_lake_for_markup(tmp_path, draw):
    folder = tmp_path / HOSTILE
    lake = ll.open(folder)
    table = lake.create_table("shipments", SCHEMA, key=["id"])
    lake.create_table("invoices", SCHEMA)
    table.append(rows(1), writer=HOSTILE, sequence=1)
    with lake.transaction() as transaction:
        transaction.table("shipments").append(rows(2))
        transaction.table("invoices").append(rows(2))
    table.add_column(pa.field(HOSTILE, pa.list_(pa.int32())))
    lake.snapshot().pin("march-close")

    page = draw(folder, "shipments")
    assert "<small>Version</small><b>3</b>" in page
    assert '<a class="tag" href="#invoices">invoices</a>' in page
    assert "<td>march-close</td>" in page
    for place in 'id="lake">[^<]*{}', "<td>{} </td>", '">{}</span></td>':
        assert re.search(place.format(re.escape(html.escape(HOSTILE))), page)
    assert "<img" not in re.sub('title="[^"]*"', "", page)


def test_it_asks_for_its_token(folder, table, draw):
    page = draw(folder, "", "--token", "correct-horse-battery")
    assert '<form id="login" class="card">' in page
    assert table.name not in page
