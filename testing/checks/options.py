"""Flags that several checks share."""

import json
import os
import random
import shutil
import sys
import tempfile
from pathlib import Path

from .rig.cluster import store_keys
from .rig.process import ROOT


def add_binary(parser):
    beside_python = shutil.which("ledgerline", path=Path(sys.executable).parent)
    parser.add_argument("--binary", default=beside_python or "ledgerline", help="the command")


def add_rig(parser, faults, store_skew):
    add_binary(parser)
    flag = parser.add_argument
    flag("--out", type=Path, help="where to keep records and logs; by default, only on failure")
    flag("--nodes", type=int, default=5)
    flag("--profile", default="none", help="the store's latencies")
    flag("--faults", default=",".join(faults), help="each is dealt at least once; '' for none")
    flag("--spell", type=float, default=4, help="about how many seconds a fault lasts")
    flag("--calm", type=float, default=2, help="seconds between faults")
    flag("--freeze", type=float, default=60, help="seconds that a freeze lasts")
    flag("--store-skew", type=int, default=store_skew, help="seconds that a node's clock is off")
    flag("--seed", type=int, default=random.randrange(10**6), help="picks the faults")


def add_target(parser):
    add_binary(parser)
    parser.add_argument("--endpoints", required=True, help="the store's URLs, with commas between")
    parser.add_argument("--out", type=Path, required=True, help="where to write records")


def add_records(parser):
    parser.add_argument("records", nargs="+", type=Path, help="folders, searched to any depth")
    parser.add_argument(
        "--clock-error", type=float, default=0, help="seconds by which machines' clocks may differ"
    )


def keys(options):
    """The credentials: given as `store keys` prints them, or derived from the store's secret."""
    if given := os.environ.get("CHECK_KEYS"):
        return json.loads(given)
    if secret := os.environ.get("LEDGERLINE_STORE_SECRET"):
        return store_keys(options.binary, secret)
    raise SystemExit("set LEDGERLINE_STORE_SECRET, or CHECK_KEYS to what `store keys` prints")


def child(keys, *arguments):
    """The command and environment that run this package again."""
    path = os.pathsep.join(filter(None, [str(ROOT), os.environ.get("PYTHONPATH")]))
    env = {"CHECK_KEYS": json.dumps(keys), "PYTHONPATH": path, "OPENBLAS_NUM_THREADS": "1"}
    return [sys.executable, "-m", "testing.checks", *arguments], env


def in_folder(options, check):
    """Runs a check in its folder, and gives its exit code."""
    folder = options.out or Path(tempfile.mkdtemp(prefix="ledgerline-check-"))
    if any(folder.rglob("*.jsonl")):
        raise SystemExit(f"{folder} holds the records of another run")
    print(f"seed {options.seed}, records in {folder}", flush=True)
    code = check(folder.resolve()).show()
    if code == 0 and not options.out:
        shutil.rmtree(folder)
    return code
