"""`status`, `/health`, the metrics and the alerts agree on what is wrong with real processes."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import ledgerline as ll
import pytest
import requests
from conftest import SCHEMA, Server, command, rows, wait_until
from gateway import gateway, s3_error

RULES = Path(__file__).parents[3] / "examples/prometheus-rules.yml"


def status(lake, *flags):
    words = [command(), "--lake", lake, "status", *flags]
    return subprocess.run(words, capture_output=True, text=True)


def judged(lake):
    done = status(lake, "--json")
    report = json.loads(done.stdout)
    assert done.returncode == bool(report["problems"]) == (not report["is_well"])
    return report


def causes(lake):
    return {problem["cause"] for problem in judged(lake)["problems"]}


def running(lake):
    return [server["role"] for server in judged(lake)["servers"] if server["state"] == "running"]


def gauges(server):
    metrics = requests.get(f"{server.url}/metrics").text
    return set(re.findall(r'_problems{cause="(\w+)"} [1-9]', metrics))


def health(server, path="/health"):
    reply = requests.get(server.url + path)
    return reply.status_code, set(re.findall(r"^(\w+): ", reply.text, re.M))


def assert_console_shows(console, cause):
    wait_until(lambda: cause in gauges(console))
    for path, code in ("/health/lake", 503), ("/health", 200):
        shown = health(console, path)
        assert shown[0] == code and cause in shown[1]


def test_a_small_lake_with_no_servers_is_well_and_a_wrong_address_is_an_error(
    folder, table, monkeypatch
):
    table.append(rows(1))
    done = status(folder)
    assert (done.returncode, done.stdout.splitlines()[0]) == (0, "The lake is well.")
    monkeypatch.delenv("LEDGERLINE_CREATE")
    assert status(folder.parent / "mistyped").returncode == 6


@pytest.mark.parametrize("is_replaced", [True, False])
def test_a_relay_that_dies_at_once_is_dead_unless_the_next_started_after_that(
    folder, table, is_replaced
):
    def reported():
        return len(list(folder.glob("lake/reports/[0-9]")))

    with Server("--lake", folder, "relay") as first:
        wait_until(reported)
        if is_replaced:
            first.process.kill()
            first.process.wait()
        with Server("--lake", folder, "relay"):
            wait_until(lambda: reported() == 2)
            if not is_replaced:
                # Dates count only to a second, so it reports once more.
                slot, later = folder / "lake/reports/0", time.time() + 2
                wait_until(lambda: slot.stat().st_mtime > later)
                first.process.kill()
            wait_until(lambda: running(folder) == ["relay"])
            assert ("relay_dead" not in causes(folder)) == is_replaced


def test_a_dead_maintainer_shows_everywhere_but_at_the_relay(folder, table):
    with Server("--lake", folder, "console") as console, Server("--lake", folder, "relay") as relay:
        with Server("--lake", folder, "maintain") as maintainer:
            wait_until(lambda: running(folder) == ["maintainer", "relay"])
            maintainer.process.kill()
        wait_until(lambda: "maintainer_dead" in causes(folder))
        assert "Start `ledgerline maintain`" in status(folder).stdout
        assert_console_shows(console, "maintainer_dead")
        assert health(relay)[0] == 200 and "maintainer_dead" not in health(relay)[1] | gauges(relay)

        with Server("--lake", folder, "maintain"):
            wait_until(lambda: "maintainer_dead" not in causes(folder) | gauges(console))
    assert [server["state"] for server in judged(folder)["servers"]] == ["stopped", "stopped"]
    assert causes(folder) == set()


def test_a_maintainer_with_read_only_credentials_says_so_itself_and_no_reader_can(cluster):
    def read_only(method, _, forward):
        return forward() if method in ("GET", "HEAD") else s3_error(403, "AccessDenied")

    lake = "s3://corvid/lake"
    ll.open(lake).create_table("t", SCHEMA).append(rows(1))
    with (
        gateway(os.environ["AWS_ENDPOINT_URL"].split(",")[0], read_only) as endpoint,
        Server("--lake", lake, "console") as console,
        Server("--lake", lake, "relay") as relay,
        Server("--lake", lake, "maintain", "--storage-option", f"endpoint={endpoint}") as it,
    ):
        wait_until(lambda: "maintainer_read_only" in gauges(it))
        assert health(it) == (503, {"maintainer_read_only"})
        # It has no more rights than a reader, so what it might tell a relay counts for nothing.
        wait_until(lambda: judged(lake)["servers"])
        assert causes(lake) == set() and health(relay)[0] == health(console)[0] == 200
        table = ll.open(lake).table("t")
        for id in range(130):
            table.append(rows(id))
        assert causes(lake) == {"maintainer_missing"}
        assert "read-only credentials" in status(lake).stdout
        assert_console_shows(console, "maintainer_missing")


@contextlib.contextmanager
def starving(process):
    """Lets a process run for a tenth of the time."""
    done = threading.Event()

    def starve():
        while not done.wait(0.02):
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.18)
            process.send_signal(signal.SIGCONT)

    thread = threading.Thread(target=starve)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def test_a_starved_relay_is_named_beside_a_sound_one(folder, table):
    with (
        Server("--lake", folder, "console") as console,
        Server("--lake", folder, "relay"),
        Server("--lake", folder, "relay") as relay,
    ):
        wait_until(lambda: running(folder) == ["relay", "relay"])
        with starving(relay.process):
            wait_until(lambda: f"{relay.url} is starved" in status(folder).stdout)
            assert "relay_starved" in causes(folder) & gauges(relay) & health(relay)[1]
            assert_console_shows(console, "relay_starved")


@pytest.fixture
def promtool():
    if not shutil.which("promtool"):
        (pytest.fail if os.environ.get("CI") else pytest.skip)("promtool is not installed")
    return lambda *words: subprocess.run(["promtool", *words], check=True)


def test_each_alert_is_silent_on_real_metrics_until_they_show_its_fault(
    folder, table, promtool, tmp_path
):
    well = {}
    for name in "console", "maintain", "relay":
        with Server("--lake", folder, name) as server:
            wait_until(lambda: "_problems{" in requests.get(f"{server.url}/metrics").text)
            scraped = requests.get(f"{server.url}/metrics").text + "up 1\n"
        for metric, labels, value in re.findall(r"^(\w+)(?:{(.*)})? (\S+)$", scraped, re.M):
            well[f'{metric}{{job="ledgerline",instance="{name}",{labels}}}'] = f"{value}+0x20"

    # The series that each fault changes, and their values. None takes them away.
    faults = [
        (None, "^$", None),
        ("LakeNotWell", "console_problems.*maintainer_dead", "1+0x20"),
        ("LakeNotWell", "maintain_problems.*maintainer_read_only", "1+0x20"),
        ("LakeNotWell", "_problems.*relay_starved", "1+0x20"),
        ("Unwatched", "console_problems", None),
        ("ServerDown", "^up.*maintain", "0+0x20"),
        ("CommitsSlow", r'call_seconds_bucket.*le="(5\.12|10\.24|\+Inf)"', "0+600x20"),
        ("CallsTurnedAway", "relay_overloaded_total", "0+600x20"),
    ]
    alerts = set(re.findall(r"alert: Ledgerline(\w+)", RULES.read_text()))
    assert {alert for alert, *_ in faults} == {None, *alerts}

    def case(alert, pattern, values):
        series = {name: values if re.search(pattern, name) else it for name, it in well.items()}
        firing = [{"labels": f'{{alertname="Ledgerline{alert}"}}', "value": 1}] if alert else []
        question = 'count by (alertname) (ALERTS{alertstate="firing"})'
        return {
            "interval": "1m",
            "input_series": [{"series": name, "values": it} for name, it in series.items() if it],
            "promql_expr_test": [{"expr": question, "eval_time": "15m", "exp_samples": firing}],
        }

    tests = {"rule_files": [str(RULES)], "tests": [case(*fault) for fault in faults]}
    (tmp_path / "tests.yml").write_text(json.dumps(tests))
    promtool("check", "rules", RULES)
    promtool("test", "rules", tmp_path / "tests.yml")
