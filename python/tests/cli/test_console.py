"""The console's page, as a person uses it in Chromium."""

import os
import re
import shutil
import subprocess

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import SCHEMA, Server, command, rows
from playwright.sync_api import expect, sync_playwright

HOSTILE = "<img src=x onerror=alert(1)>"
TOKEN = "correct-horse-battery"

expect.set_options(timeout=60_000)


@pytest.fixture
def page():
    chromium = shutil.which("chromium") or shutil.which("chromium-browser")
    if not chromium:
        (pytest.fail if os.environ.get("CI") else pytest.skip)("chromium is not installed")
    with sync_playwright() as playwright:
        browser, errors = playwright.chromium.launch(executable_path=chromium), []
        page = browser.new_page()
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        browser.close()
    assert errors == []


def test_it_shows_a_table_and_takes_nothing_in_the_lake_for_markup(tmp_path, page):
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

    with Server("--lake", folder, "console") as console:
        page.goto(f"{console.url}/#shipments")
        expect(page.locator("#summary")).to_contain_text("Version3")
        expect(page.locator("#definition")).to_contain_text("march-close")
        expect(page.locator("#files")).to_contain_text("under 64 KiB2")
        for panel in "#lake", "#definition", "#history":
            expect(page.locator(panel)).to_contain_text(HOSTILE)
        expect(page.locator("img")).to_have_count(0)

        page.locator("#history").get_by_role("link", name="invoices").click()
        expect(page.locator("#summary h1")).to_have_text("invoices")


def test_it_pages_searches_and_follows_new_commits(folder, lake, table, page):
    for number in range(25):
        lake.create_table(f"depot_{number:02}", SCHEMA)
    for id in range(20):
        table.append(rows(id))

    with Server("--lake", folder, "console") as console:
        page.goto(console.url)
        tables, newest = page.locator("#tables a"), page.locator("#history td").first
        expect(tables).to_have_count(20)
        page.locator("#tables button").last.click()
        expect(tables).to_have_count(6)
        page.get_by_label("Find a table").fill("SHIP")
        expect(tables).to_have_count(1)

        tables.click()
        expect(newest).to_have_text("20")
        page.get_by_role("button", name="Older").click()
        expect(newest).to_have_text("5")
        page.get_by_role("button", name="Latest").click()
        expect(newest).to_have_text("20")
        table.append(rows(20))
        expect(newest).to_have_text("21")


def test_it_asks_for_its_token(folder, table, page, monkeypatch):
    monkeypatch.setenv("LEDGERLINE_CONSOLE_TOKEN", TOKEN)
    with Server("--lake", folder, "console") as console:
        page.goto(console.url)
        expect(page.locator("#login")).to_be_visible()
        assert table.name not in page.content()
        page.get_by_label("Token").fill(TOKEN)
        page.get_by_role("button", name="Open").click()
        expect(page.locator("#tables")).to_contain_text(table.name)
        expect(page.locator("#login")).to_be_hidden()


def test_the_link_that_it_prints_opens_it_and_keeps_its_token_from_the_address_bar(
    folder, table, page, monkeypatch
):
    monkeypatch.delenv("LEDGERLINE_NO_TOKEN")
    words = [command(), "--lake", folder, "console"]
    ours, its = os.openpty()
    with (
        open(ours) as screen,
        open(its) as terminal,
        subprocess.Popen(words, stdout=terminal) as console,
    ):
        try:
            link = screen.readline().strip()
            page.goto(link.partition("#")[0])
            expect(page.locator("#login")).to_be_visible()
            for visit in lambda: page.goto(link), page.reload:
                visit()
                expect(page.locator("#tables")).to_contain_text(table.name)
                assert "token" not in page.url
        finally:
            console.terminate()


def test_it_says_what_is_wrong_and_what_to_do_until_that_is_done(folder, lake, page):
    table, shown = lake.create_table("scans", SCHEMA), page.locator("#status")
    with Server("--lake", folder, "console") as console:
        page.goto(console.url)
        with Server("--lake", folder, "maintain") as maintainer:
            expect(shown).to_contain_text("The lake is well. Maintainers running: 1.")
            expect(shown).to_contain_text("Every table was checked within the last")
            expect(page.locator("#overview td").last).to_have_text(re.compile("ago|just now"))
            maintainer.process.kill()
        for id in range(130):
            table.append(rows(id))
        expect(shown).to_contain_text("it is dead")
        expect(shown).to_contain_text('table "scans" has 130 small files to merge')
        expect(shown).to_contain_text("Start `ledgerline maintain`")
        shown.get_by_role("link", name="scans").click()
        expect(page.locator("#summary h1")).to_have_text("scans")
        expect(shown).to_contain_text("The lake is not well")
        with Server("--lake", folder, "maintain"):
            expect(shown).to_contain_text("The lake is well.")
