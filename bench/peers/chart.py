"""Draws the README's chart from the lines that `run.py commits` printed. Needs matplotlib.

chart.py RESULTS.jsonl OUT.svg
"""

import argparse
import json
import math
from collections import defaultdict
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

NAMES = {
    "ledgerline": "Ledgerline",
    "ducklake": "DuckLake",
    "pylance": "Lance",
    "deltalake": "deltalake",
    "pyiceberg": "PyIceberg",
}


def medians(results: Path) -> list[tuple[float, float, str]]:
    """Each peer's saved rate, p99 and name, the slowest first."""
    runs: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for run in map(json.loads, results.read_text().splitlines()):
        runs[NAMES[run["peer"]]].append((run["saved_per_s"], float(run["p99_ms"])))
    return sorted(
        (median(rate for rate, _ in its), median(p99 for _, p99 in its), name)
        for name, its in runs.items()
    )


def label(rate: float, p99: float) -> str:
    return f"{rate:.0f}, with a p99 of {p99:.0f} ms" if math.isfinite(p99) else f"{rate:.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path)
    parser.add_argument("out", type=Path)
    options = parser.parse_args()

    rates, tails, names = zip(*medians(options.results), strict=True)
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "", "font.size": 11})
    figure, axes = plt.subplots(figsize=(7, 2.2), layout="constrained")
    colors = ["#1f6feb" if name == "Ledgerline" else "#8c959f" for name in names]
    bars = axes.barh(names, rates, color=colors)
    axes.bar_label(bars, list(map(label, rates, tails)), padding=5)
    axes.set_title("Appends saved a second, to one table", loc="left")
    axes.set(xlim=(0, max(rates) * 1.6), xticks=[])
    axes.spines[["top", "right", "bottom"]].set_visible(False)
    figure.savefig(options.out, metadata={"Date": None})


if __name__ == "__main__":
    main()
