"""Runs `corvid` beside a backup to a second store: python bench/backup.py none|follow|kills

`follow` shows what a copier costs the writers, against `none`. `kills` kills it at random,
checks the copy's versions after each kill against the lake's history, and verifies the last.
The lake begins with no history, since the files of a loaded one do not exist.
"""

import argparse
import contextlib
import json
import os
import random
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ledgerline as ll

Versions = dict[str, int]


@contextlib.contextmanager
def store(folder: Path, nodes: int) -> Iterator[dict[str, str]]:
    up = ["cluster", "up", "--store-only", "--nodes", str(nodes), "--dir", str(folder)]
    cluster = json.loads(subprocess.check_output(["ledgerline", "--json", *up]))
    try:
        yield cluster
    finally:
        subprocess.run(["ledgerline", "cluster", "down", "--dir", folder], capture_output=True)


def options(cluster: dict[str, str]) -> dict[str, str]:
    return {
        key: cluster[key] for key in ("endpoint", "region", "access_key_id", "secret_access_key")
    }


def commits_of(lake: ll.Lake) -> dict[str, Versions]:
    commits: dict[str, Versions] = defaultdict(dict)
    names = lake.tables()
    with ThreadPoolExecutor(32) as pool:
        histories = pool.map(lambda name: lake.table(name).history(None), names)
        for name, history in zip(names, histories, strict=True):
            for entry in history:
                # The parts of a transaction differ only in the table, which comes first.
                commits[entry.id.partition("-")[2]][name] = entry.version
    return commits


def kill_copiers(
    follow: list[str], run: subprocess.Popen[str], lake: ll.Lake, away: dict[str, str]
) -> None:
    cuts: list[Versions] = []
    while run.poll() is None:
        with subprocess.Popen([*follow, "--requests-per-second", "20000"]) as copier:
            with contextlib.suppress(subprocess.TimeoutExpired):
                run.wait(random.uniform(1, 25))
            assert copier.poll() is None, "the copier failed"
            copier.kill()
        try:
            copy = ll.open(away["lake"], storage_options=options(away))
            cuts.append(copy.snapshot().versions)
        except ll.InvalidInputError as error:
            assert not cuts and "unfinished" in str(error), error
    with ThreadPoolExecutor() as pool:
        verified, commits = pool.submit(copy.verify), commits_of(lake)
    transactions = [parts for parts in commits.values() if len(parts) > 1]
    for cut in cuts:
        held = [{version <= cut[name] for name, version in it.items()} for it in transactions]
        assert {True, False} not in held, "a transaction is torn"
        print(f"a copy had {held.count({True})} of {len(held)} transactions, each of them whole")
    assert cuts and transactions
    print("the last verifies:", verified.result())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["none", "follow", "kills"])
    parser.add_argument("--runner", default="target/release/ledgerline-bench")
    arguments, more = parser.parse_known_args()
    with (
        tempfile.TemporaryDirectory() as scratch,
        store(Path(scratch, "home"), 5) as home,
        store(Path(scratch, "away"), 1) as away,
    ):
        os.environ.update({f"AWS_{key.upper()}": value for key, value in options(home).items()})
        os.environ.update(AWS_ENDPOINT_URL=home["endpoint"], LEDGERLINE_ADMIN_KEY=home["admin_key"])
        place, out = ["--lake", home["lake"]], f"{scratch}/out"
        choice = ["corvid", *place, "--set=history.commits=0", "--set=history.expires=false", *more]
        subprocess.run([arguments.runner, "prepare", *choice], check=True)
        work = ["work", *choice, f"--seed={random.getrandbits(32)}", f"--start={time.time() + 5}"]
        follow = ["ledgerline", *place, "backup", away["lake"] + "-copy", "--follow"]
        os.environ.update({f"LEDGERLINE_TO_{key.upper()}": it for key, it in options(away).items()})
        away["lake"] += "-copy"
        with subprocess.Popen([arguments.runner, *work, "--out", out], text=True) as run:
            if arguments.mode == "kills":
                kill_copiers(follow, run, ll.open(home["lake"]), away)
            elif arguments.mode == "follow":
                with subprocess.Popen(follow) as copier:
                    run.wait()
                    copier.terminate()
        subprocess.run([arguments.runner, "check", out, "--brief", "--allow-misses"], check=True)


if __name__ == "__main__":
    main()
