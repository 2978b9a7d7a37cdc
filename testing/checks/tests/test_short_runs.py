"""The short form of each check, with real processes."""

import os
import subprocess
import sys
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from testing.checks.rig import faults
from testing.checks.rig.process import ROOT

QUICK = "--nodes 3 --spell 1 --calm 0.5 --seconds 10"
SMALL = "--processes 3 --streams 8 --rate 8 --analysts 3 --reads 3 --tables 6"
SMALL += " --mergers 1 --compactors 1 --cleaners 2 --tellers 2 --retention 8 --grace 6"
STORE_FAULTS = "kill_node,one_way_partition,old_disk_without_witness,empty_disk,late_puts"
LAKE_FAULTS = "kill_node,lost_replies,freeze_client,kill_relay,kill_all_but_the_store,skew_client"
ZOMBIES = "--freeze 15 --zombies 4 --zombie-cases 8 --moments 5"
FACES = "--sql 1 --engines 1 --movers 1 --maintainers 1 --retention 600"
FACE_FAULTS = "kill_node,lost_replies,kill_client,kill_server,stop_server"
NEWCOMER_FAULTS = "kill_node,lost_replies,late_puts"
MEDDLED = "--keepers 1 --cold 1 --couriers 1 --historians 1 --doubters 2 --engines 1"
RACES = "--redoers 1 --flooders 1 --followers 1 --freeze 5"
RACE_FAULTS = "kill_relay,freeze_relay,cut_off_relay,lost_replies,late_puts"
OPENINGS = "--profile s3 --overtakers 1 --transactors 20 --freeze 5"
VOUCHERS = "--vouchers --staging --relays 3 --rows 5000 --multi-table 0.5"
VOUCHERS += " --profile s3 --transactors 20 --freeze 5"
PASSING = "--vouchers --passing --relays 3 --publishers 1 --followers 1 --freeze 5"
ROWS = "--engines 1 --row-changers 3 --changers 1 --maintainers 1 --freeze 5"
ROW_FAULTS = "kill_server,freeze_server,lost_answers,calls_twice"
SHARDS = "--sharers 1 --changers 1 --maintainers 2 --retention 600 --freeze 5"
RUNS = {
    "store": f"{QUICK} --processes 2 --faults {STORE_FAULTS}",
    "store large": f"{QUICK} --processes 2 --large 0.3 --faults kill_node,kill_all_nodes",
    "lake": f"{QUICK} {SMALL} --changers 2 --faults {LAKE_FAULTS} {ZOMBIES}",
    "faces": f"{QUICK} {SMALL} {FACES} --faults {FACE_FAULTS}",
    "rows": f"{QUICK} {SMALL} {ROWS} --faults {ROW_FAULTS}",
    "shards": f"{QUICK} {SMALL} {SHARDS} --faults kill_server,freeze_server,lost_replies",
    "newcomers": f"{QUICK} {SMALL} --newcomers 1 --rivals 1 --faults {NEWCOMER_FAULTS}",
    "meddling": f"{QUICK} {SMALL} {MEDDLED} --faults meddling",
    "races": f"{QUICK} {SMALL} {RACES} --faults {RACE_FAULTS}",
    "subscribers": f"{QUICK} {SMALL} --publishers 1 --freeze 5 --faults {RACE_FAULTS}",
    "openings": f"{QUICK} {SMALL} {OPENINGS} --faults {RACE_FAULTS}",
    "vouchers": f"{QUICK} {SMALL} {VOUCHERS} --faults {RACE_FAULTS}",
    "passing": f"{QUICK} {SMALL} {PASSING} --faults {RACE_FAULTS}",
    "backups": f"{QUICK} {SMALL} --copiers 1 --undroppers 2 --faults {NEWCOMER_FAULTS}",
    "veterans": f"{QUICK} {SMALL} --veterans 2 --twins 3 --freeze 5 --faults {RACE_FAULTS}",
    "replacers": f"{QUICK} {SMALL} --replacers 2 --faults {RACE_FAULTS}",
    "uploads": f"{QUICK} {SMALL} --uploads --faults kill_node,lost_replies {ZOMBIES}",
    "losses": "--cases 8 --slack 3",
    "sequences": "--sequences 2 --steps 40",
}


@pytest.mark.timeout(900)
@pytest.mark.parametrize("check", RUNS)
def test_short_run(check):
    verb = next(filter(check.startswith, ["store", "losses", "sequences"]), "lake")
    command = [sys.executable, "-m", "testing.checks", verb, *RUNS[check].split()]
    command += ["--seed", os.environ.get("TEST_SEED", "0")]
    assert subprocess.run(command, cwd=ROOT).returncode == 0


def test_ci_fails_if_a_fault_cannot_be_dealt(monkeypatch):
    monkeypatch.setattr(faults, "FAKETIME", None)
    cluster = SimpleNamespace(network=None, nodes=[], disks={})
    dealer = faults.Faults(cluster, None, SimpleNamespace(seed=0))
    monkeypatch.setenv("CI", "true")
    with pytest.raises(SystemExit, match="skew_client"):
        dealer.run(["skew_client"], 0)


def holding(is_late):
    """A dealer that holds one maintainer, and a list of all that it does."""
    done, cluster = [], SimpleNamespace(network=None, nodes=[])
    dealer = faults.Faults(cluster, SimpleNamespace(note=done.append), SimpleNamespace(seed=0))
    maintainer = Mock(freeze=lambda: done.append("frozen"), thaw=lambda: done.append("thawed"))
    dealer.hold_while([maintainer], is_late)
    return dealer, done


def test_the_rig_notes_when_it_holds_the_maintainers():
    is_late = iter([False, True, True, False, True, False])
    dealer, done = holding(lambda: next(is_late))
    for _ in range(6):
        dealer._hold()
    assert done == ["held", "frozen", "frozen", "released", "held", "frozen", "released"]


@pytest.mark.parametrize(
    ("caught_up", "last", "ended"),
    [(20, ["released", "thawed"], 25), (999, ["frozen", "held to the end"], 310)],
)
def test_maintainers_wait_for_late_notes_after_the_faults_too(monkeypatch, caught_up, last, ended):
    slept = []
    monkeypatch.setattr("time.sleep", slept.append)
    monkeypatch.setattr(faults, "monotonic", lambda: len(slept) * 0.05)
    dealer, done = holding(lambda: faults.monotonic() < caught_up)
    dealer._hold()
    dealer.thaw_all()
    dealer.wait_until(lambda: faults.monotonic() >= 6, 600)
    assert set(done) == {"held", "frozen"}
    dealer.rest(4)
    assert done[-2:] == last
    assert done.count("thawed") == last.count("thawed")
    assert faults.monotonic() == pytest.approx(ended, abs=0.5)
