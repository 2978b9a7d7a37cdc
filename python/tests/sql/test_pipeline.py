"""The example pipeline gives DuckDB's answer, however its stages are killed, frozen and doubled."""

import contextlib
import functools
import os
import random
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import duckdb
import pyarrow as pa
import pytest
from conftest import Server, wait_until

PIPELINE = Path(__file__).parents[3] / "examples/pipeline.py"
STAGES = ("clean", "track", "weigh")
BLOWS = 24
EXPECTED = {
    "clean": "SELECT parcel, seq, lower(depot) AS depot, grams FROM scans "
    "WHERE grams > 0 AND depot IS NOT NULL",
    "parcels": "FROM clean QUALIFY row_number() OVER (PARTITION BY parcel ORDER BY seq DESC) = 1",
    "depots": "SELECT depot, sum(grams) FROM parcels GROUP BY depot",
}


class Stages:
    def __init__(self, folder, log):
        self.folder, self.log, self.all = folder, log, []
        self.newest = {stage: self.start(stage) for stage in STAGES}

    def start(self, stage):
        words = [sys.executable, PIPELINE, self.folder, stage]
        self.all.append(subprocess.Popen(words, stderr=self.log))
        return self.all[-1]

    def strike(self, stage, blow):
        """Any that was frozen comes back, and races the process that took its place."""
        for process in self.all:
            process.send_signal(signal.SIGCONT)
        self.newest[stage].send_signal(blow)
        self.newest[stage] = self.start(stage)

    def revive(self):
        for stage, process in self.newest.items():
            if process.poll() is not None:
                self.newest[stage] = self.start(stage)

    def close(self):
        for process in self.all:
            process.kill()
            process.wait()


def scan(chance):
    depot = chance.choice(["Oslo", "OSLO", "busan", "Durban", None])
    parcel, seq, grams = chance.randrange(60), chance.getrandbits(60), chance.randint(-50, 900)
    return {"parcel": parcel, "seq": seq, "depot": depot, "grams": grams}


def expected(sent):
    database = duckdb.connect()
    database.register("scans", pa.Table.from_pylist(sent))
    for name, query in EXPECTED.items():
        database.sql(f"CREATE VIEW {name} AS {query}")
    return {name: sorted(database.sql(f"FROM {name}").fetchall()) for name in EXPECTED}


def found(lake):
    scans = {name: lake.table(name).scan(where="grams <> 0").to_arrow() for name in EXPECTED}
    return {name: sorted(tuple(r.values()) for r in it.to_pylist()) for name, it in scans.items()}


@pytest.mark.parametrize("has_relay", [False, True])
def test_it_gives_duckdbs_answer_whenever_it_is_killed(lake, folder, tmp_path, has_relay):
    seed, sent, errors = int(os.environ.get("TEST_SEED", "0")), [], tmp_path / "errors"
    print("seed", seed)
    chance = random.Random(seed)
    with contextlib.ExitStack() as stack:
        if has_relay:
            relay = Server("--lake", folder, "relay", "--listen", "127.0.0.1:0")
            stack.enter_context(relay).wait_until_healthy()
        log = stack.enter_context(errors.open("a"))
        stages = stack.enter_context(contextlib.closing(Stages(folder, log)))
        wait_until(lambda: "depots" in lake.tables())

        def has_passed(output, version):
            stages.revive()
            sent.extend(scan(chance) for _ in range(20))
            lake.table("scans").append(sent[-20:])
            # Most scans soon come too late to change anything, so this one never does.
            sent.append({"parcel": 0, "seq": (1 << 60) + len(sent), "depot": "Oslo", "grams": 7})
            lake.table("scans").append(sent[-1:])
            return output.version() > version

        for _ in range(BLOWS):
            stage, name = chance.choice(list(zip(STAGES, EXPECTED, strict=True)))
            output = lake.table(name)
            wait_until(functools.partial(has_passed, output, output.version()))
            time.sleep(chance.uniform(0, 0.2))
            stages.strike(stage, chance.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGSTOP]))
            lake.table(chance.choice(lake.tables())).compact()

        answer = expected(sent)
        with contextlib.suppress(AssertionError):
            wait_until(lambda: stages.revive() or found(lake) == answer)
    assert found(lake) == answer, errors.read_text()
    assert set(re.findall(r"\w+Error(?=:)", errors.read_text())) <= {"FencedError"}
