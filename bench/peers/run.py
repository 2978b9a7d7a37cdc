"""Measures other table formats on the store that the AWS_* variables name.

    commits   many processes append to one empty table, on an open-loop schedule
    plan      a new process opens a table of many files and plans a scan

Prints a JSON line for each peer. `make bench-peers` starts a store and runs both.
"""

import argparse
import contextlib
import json
import math
import multiprocessing
import os
import random
import resource
import statistics
import time
import uuid
from collections import Counter

import formats
import postgres
from formats import File, Place

PROCESSES = multiprocessing.get_context("spawn")
# Listings must have caught up before a table is handed to another process.
SETTLE_S = 6


def alone(function, *arguments):
    """Calls a function in a new process."""
    with PROCESSES.Pool(1) as pool:
        return pool.apply(function, arguments)


def call(peer: str, place: Place, *steps: tuple):
    table = formats.table_class(peer)(place)
    return [getattr(table, method)(*arguments) for method, *arguments in steps][-1]


def write(peer: str, place: Place, schedule: list[tuple[int, float]], ready, results) -> None:
    """One writer. A commit held up by the one before still counts from its due time."""
    try:
        table = formats.table_class(peer)(place)
        table.open()
    except BaseException:
        ready.abort()
        raise
    ready.wait()
    start = time.monotonic()
    for number, due in schedule:
        time.sleep(max(0, start + due - time.monotonic()))
        try:
            table.append(number)
            error = None
        except Exception as raised:
            error = f"{type(raised).__name__}: {str(raised)[:60]}"
        results.send((due, time.monotonic() - start, error))


def schedules(options: argparse.Namespace) -> list[list[tuple[int, float]]]:
    period, numbers = options.writers / options.rate, iter(range(10**9))
    writers = [[] for _ in range(options.writers)]
    for schedule in writers:
        due = random.uniform(0, period)
        while due < options.seconds:
            schedule.append((next(numbers), due))
            due += period * random.uniform(0.5, 1.5)
    return writers


def race(peer: str, place: Place, plan: list, seconds: float) -> list[tuple]:
    """Returns each finished commit's due time, end and error."""
    ready, pipes = PROCESSES.Barrier(len(plan) + 1), [PROCESSES.Pipe(False) for _ in plan]
    writers = [
        PROCESSES.Process(target=write, args=(peer, place, schedule, ready, sender), daemon=True)
        for schedule, (_, sender) in zip(plan, pipes, strict=True)
    ]
    for writer in writers:
        writer.start()
    ready.wait()
    deadline = time.monotonic() + seconds
    for writer in writers:
        writer.join(max(0, deadline - time.monotonic()))
        writer.kill()
    results = []
    for receiver, _ in pipes:
        while receiver.poll():
            results.append(receiver.recv())
    return results


def commits(peer: str, place: Place, options: argparse.Namespace) -> dict:
    alone(call, peer, place, ("create",))
    time.sleep(SETTLE_S)
    plan = schedules(options)
    with formats.module(peer).relay(place) if peer == "ledgerline" else contextlib.nullcontext():
        results = race(peer, place, plan, options.seconds + options.drain)
    time.sleep(SETTLE_S)
    saved = [(due, end) for due, end, error in results if error is None]
    offered = sum(map(len, plan))
    waits = sorted(end - due for due, end in saved) + [math.inf] * (offered - len(saved))

    def quantile(share: float) -> float | str:
        wait = waits[math.ceil(share * offered) - 1]
        return round(wait * 1000) if math.isfinite(wait) else "inf"

    return {
        "writers": options.writers,
        "offered_per_s": round(offered / options.seconds, 1),
        "saved_per_s": round(sum(end <= options.seconds for _, end in saved) / options.seconds, 1),
        "p50_ms": quantile(0.5),
        "p99_ms": quantile(0.99),
        "acknowledged": len(saved),
        "never": offered - len(saved),
        "files_found": alone(call, peer, place, ("files",)),
        "errors": dict(Counter(error for *_, error in results if error).most_common(2)),
    }


def time_plan(peer: str, place: Place, column: str, value: int) -> tuple[float, int | None, int]:
    """The clock starts after the imports."""
    table = formats.table_class(peer)(place)
    began = time.monotonic()
    files = table.plan(column, value)
    took = time.monotonic() - began
    return took, files, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024


def plan(peer: str, place: Place, options: argparse.Namespace) -> dict:
    alone(call, peer, place, ("create",))
    time.sleep(SETTLE_S)
    alone(call, peer, place, ("load", options.files))
    time.sleep(SETTLE_S)
    figures, wanted = {"files": options.files}, File(options.files // 2)
    for column, value in [("day", wanted.day), ("id", wanted.ids[0])]:
        runs = [alone(time_plan, peer, place, column, value) for _ in range(options.repeats)]
        times, files, megabytes = zip(*runs, strict=True)
        figures[column] = {
            "median_ms": round(statistics.median(times) * 1000),
            "all_ms": [round(took * 1000) for took in times],
            "files_planned": files[0],
            "peak_mb": max(megabytes),
        }
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("test", choices=["commits", "plan"])
    parser.add_argument("--peers", nargs="+", choices=formats.MODULES, default=[*formats.MODULES])
    parser.add_argument("--writers", type=int, default=200)
    parser.add_argument("--rate", type=float, default=300, help="commits a second, of all writers")
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--drain", type=float, default=20)
    parser.add_argument("--files", type=int, default=1_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()

    test = {"commits": commits, "plan": plan}[options.test]
    for peer in options.peers:
        if (peer, options.test) == ("ledgerline", "plan"):
            continue
        server = postgres.running() if peer in formats.NEED_POSTGRES else contextlib.nullcontext()
        with server as port:
            place = Place(f"{os.environ['LEDGERLINE_LAKE']}/{peer}_{uuid.uuid4().hex[:8]}", port)
            print(json.dumps({"peer": peer} | test(peer, place, options)), flush=True)


if __name__ == "__main__":
    main()
