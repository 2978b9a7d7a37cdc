"""Everyday calls through Python, SQL and the command, beside deltalake, Lance and DuckLake.

Each call is timed as the first of a new handle, opening included, and then on a kept handle.
The command is held against a peer's first call plus the time to start Python and import that peer.
A wrong answer ends the run. `make bench-calls` starts a store and runs this.
"""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import postgres
from everyday import Face
from everyday.delta import Delta
from everyday.duck import Duck
from everyday.lance import Lance
from everyday.ledger import Command, Python, Sql
from everyday.script import Script, Step, same_as
from formats import Place
from meter import Cost, measure

OURS = {"python": Python, "sql": Sql, "command": Command}
# By the names of the modules that their users import.
PEERS = {"deltalake": Delta, "lance": Lance, "duckdb": Duck}
FACES = OURS | PEERS
# Rows, and the commits that load them.
SIZES = {"small": (10_000, 10), "large": (3_000_000, 200), "tenfold": (30_000_000, 200)}

# By call and by whether the handle was new, and then by face.
Costs = dict[tuple[str, bool], dict[str, list[Cost]]]


def call(face: Face, step: Step, is_first: bool) -> Any:
    if is_first:
        face.open()
    face.is_new = is_first
    answer = getattr(face, step.method)(*step.arguments)
    face.is_new = False
    return answer


def play(name: str, script: Script, repeats: int, costs: Costs) -> None:
    face = script.face
    for step, is_first in script.steps(0 if name == "command" else repeats):
        if hasattr(face, step.method):
            if is_first:
                # The old handle goes before the clock starts.
                face = script.face = type(face)(face.place, face.scratch)
            answer, cost = measure(call, face, step, is_first)
            if not step.is_right(answer):
                sys.exit(f"{name}: {step.label} gave a wrong answer")
            costs[step.label, is_first][name].append(cost)
    if not same_as(script.rows)(face.scan()):
        sys.exit(f"{name}: its writes left the wrong rows")


def run(size: str, options: argparse.Namespace, port: int, scratch: Path) -> Costs:
    def load(seed: int, name: str) -> Script:
        place = Place(f"{os.environ['LEDGERLINE_LAKE']}/{name}_{uuid.uuid4().hex[:8]}", port)
        return Script(FACES[name](place, scratch), *SIZES[size], seed)

    costs: Costs = defaultdict(lambda: defaultdict(list))
    for _ in range(options.rounds):
        seeds = [uuid.uuid4().int] * len(options.faces)
        with ThreadPoolExecutor(len(FACES)) as threads:
            scripts = list(threads.map(load, seeds, options.faces))
        for name, script in zip(options.faces, scripts, strict=True):
            play(name, script, options.repeats, costs)
    return costs


def start_ms(module: str) -> float:
    began = time.perf_counter()
    subprocess.run([sys.executable, "-c", f"import {module}"], check=True)
    return (time.perf_counter() - began) * 1000


def report(size: str, costs: Costs, faces: list[str]) -> None:
    """Medians in ms. Ours also have their ratio to the best peer, their requests and MB read."""
    starts = {name: min(start_ms(name) for _ in range(3)) for name in PEERS if name in faces}
    print(f"{size}|{'|'.join(faces)}")
    for (label, is_first), runs in sorted(costs.items(), key=lambda item: item[0][1]):
        usual = {
            name: Cost(*map(statistics.median, zip(*each, strict=True)))
            for name, each in runs.items()
        }
        cells = dict.fromkeys(faces, "") | {name: f"{it.ms:.0f}" for name, it in usual.items()}
        for name in usual.keys() & OURS:
            peers = [usual[it].ms + starts[it] * (name == "command") for it in usual.keys() & PEERS]
            ms, requests, read = usual[name]
            cells[name] += f" {ms / min(peers):.1f}x" if peers else ""
            cells[name] += f" {requests:.0f}r" + (f" {read:.0f}MB" if read >= 1 else "")
        print(f"{label}{', first' * is_first}|{'|'.join(cells.values())}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog=report.__doc__)
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=["small", "large"])
    parser.add_argument("--faces", nargs="+", choices=FACES, default=[*FACES])
    parser.add_argument("--rounds", type=int, default=3, help="each has new tables")
    parser.add_argument("--repeats", type=int, default=3, help="of each call on a kept handle")
    options = parser.parse_args()
    with postgres.running() as port, tempfile.TemporaryDirectory() as scratch:
        for size in options.sizes:
            report(size, run(size, options, port, Path(scratch)), options.faces)


if __name__ == "__main__":
    main()
