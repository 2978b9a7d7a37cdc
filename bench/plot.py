"""Draws runs. Needs matplotlib.

    plot.py load OUT.svg RUN...    wait against load: a line for each kind of run
    plot.py time OUT.svg RUN       each commit's wait over time, with the blows marked

A RUN is the folder that `ledgerline-bench run --out` filled.
"""

import argparse
import json
import math
from collections import defaultdict
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.ticker import ScalarFormatter

LOAD_SETTINGS = ("streams.rate=", "streams.writers=", "duration_s=", "drain_s=")


def against_load(axes, runs: list[Path]) -> None:
    lines = defaultdict(list)
    for run in runs:
        result = json.loads((run / "result.json").read_text())
        settings = [s for s in result["settings"] if not s.startswith(LOAD_SETTINGS)]
        figures = result["figures"]
        kind = "change" if "change.p99" in figures else "append"
        names = ("load.offered_per_s", f"{kind}.p50", f"{kind}.p99")
        point = [float(figures[name]) for name in names]
        if not result["void"]:
            lines[" ".join([result["workload"], *settings])].append(point)
    for label, points in lines.items():
        rates, medians, tails = zip(*sorted(points), strict=True)
        (line,) = axes.plot(rates, tails, marker="o", label=label)
        color = line.get_color()
        axes.plot(rates, medians, marker=".", linestyle=":", color=color)
        endless = [rate for rate, tail in zip(rates, tails, strict=True) if math.isinf(tail)]
        top = axes.get_xaxis_transform()
        axes.plot(endless, [0.98] * len(endless), "x", color=color, transform=top)
    axes.set(xscale="log", xlabel="commits offered per second")
    axes.set_title("The whole call: p99 solid, p50 dotted, crosses where over 1% never finished")
    axes.xaxis.set_major_formatter(ScalarFormatter())


def over_time(axes, runs: list[Path]) -> None:
    records = defaultdict(list)
    for path in (path for run in runs for path in run.rglob("*.jsonl")):
        for line in path.read_text().split("\n")[:-1]:
            ((kind, record),) = json.loads(line).items()
            records[kind].append(record)
    saved = {end["tag"]: end["at"] for end in records["ended"] if "saved" in end["outcome"]}
    due = {began["tag"]: began["scheduled"] for began in records["began"]}
    for kind, size in [("append", 2), ("change", 2), ("multi_table", 5)]:
        tags = [b["tag"] for b in records["began"] if b["kind"] == kind and b["tag"] in saved]
        waits = [(saved[tag] - due[tag]) * 1000 for tag in tags]
        if tags:
            times = [due[tag] for tag in tags]
            axes.scatter(times, waits, s=size, linewidths=0, label=kind, rasterized=True)
    never = [
        b["scheduled"] for b in records["began"] if b["tag"] not in saved and b["kind"] != "merge"
    ]
    top = axes.get_xaxis_transform()
    if never:
        axes.plot(never, [0.99] * len(never), "rx", markersize=3, transform=top, label="never")
    blows = {json.dumps(s["fault"]): s for s in records["struck"]}.values()
    for number, struck in enumerate(sorted(blows, key=lambda struck: struck["at"])):
        at, fault = struck["at"], struck["fault"]
        verb = "kill" if "kill" in fault else "freeze"
        axes.axvspan(at, at + fault["for_s"], color="grey", alpha=0.3, zorder=0)
        axes.text(at, 1.01 + 0.04 * (number % 2), f"{verb} {fault[verb]}", transform=top, size=8)
    axes.set(xlabel="when each commit was due, in seconds")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("plot", choices=["load", "time"])
    parser.add_argument("out", type=Path)
    parser.add_argument("runs", type=Path, nargs="+")
    options = parser.parse_args()

    figure, axes = plt.subplots(figsize=(9, 4.5), layout="constrained")
    axes.set(yscale="log", ylabel="wait in ms")
    {"load": against_load, "time": over_time}[options.plot](axes, options.runs)
    axes.yaxis.set_major_formatter(ScalarFormatter())
    axes.grid(alpha=0.3)
    figure.legend(loc="outside lower center", frameon=False, fontsize="small")
    figure.savefig(options.out, dpi=150)


if __name__ == "__main__":
    main()
