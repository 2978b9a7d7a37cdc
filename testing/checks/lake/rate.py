"""Was the streams' rate really saved, while no fault was under way?"""

import math
from bisect import bisect_left
from itertools import pairwise

WARM_UP, SETTLE = 15, 10  # seconds that do not count, after the start and after each fault
WINDOW, SHORTEST = 20, 5
LEAST_IN_ALL, LEAST_IN_A_WINDOW = 0.95, 0.90
STREAMS = {"Stream", "NamedStream"}


class Rate:
    def __init__(self, history, spells=()):
        """`spells` are the (start, end) of faults that were dealt from outside the check."""
        loads, ends = history.events["load"], history.events["load ended"]
        self.demanded = any(load["sustain"] for load in loads)
        # A site that was killed and started again is still one site.
        self.offered = sum({load["site"]: load["rate"] for load in loads}.values())
        self._saves = sorted(
            attempt["reply"]["at"]
            for attempt in history.attempts
            if attempt.get("role") in STREAMS and attempt["reply"].get("replayed") is False
        )
        self._windows, self._span = [], (0, 0)
        self._leapt = any(fault["name"] == "leap" for fault in history.events["fault"])
        if loads and ends:
            firsts = {load["site"]: load["at"] for load in reversed(loads)}
            self._span = max(firsts.values()), min(end["at"] for end in ends)
            self._windows = list(_calm(*self._span, [*spells, *dealt(history)]))
        self.calm_seconds = sum(end - start for start, end in self._windows)

    def _saved(self, *windows):
        count = sum(bisect_left(self._saves, b) - bisect_left(self._saves, a) for a, b in windows)
        return count / (sum(b - a for a, b in windows) or math.inf)

    def figures(self):
        rates = {
            "offered": self.offered,
            "saved, faults included": self._saved(self._span),
            "saved in the calm": self._saved(*self._windows),
            "saved in the worst calm window": min(map(self._saved, self._windows), default=0),
        }
        if self._leapt:  # most of its time never passed
            del rates["saved, faults included"]
        figures = {f"stream commits a second: {what}": round(n, 1) for what, n in rates.items()}
        return figures | {"seconds of calm": round(self.calm_seconds)}

    def shortfalls(self):
        demands = [(LEAST_IN_ALL, self._windows)] if self.calm_seconds >= WINDOW else []
        for least, windows in demands + [(LEAST_IN_A_WINDOW, [w]) for w in self._windows]:
            if self.demanded and (saved := self._saved(*windows)) < least * self.offered:
                start, end = (at - self._span[0] for at in (windows[0][0], windows[-1][1]))
                yield f"{saved:.0f} of {self.offered:.0f} a second, from {start:.0f} to {end:.0f} s"


def dealt(history):
    """The rig's own faults. A zombie is no excuse: it must hold nobody up."""
    heals = history.events["healed"]
    for fault in history.events["fault"]:
        if not fault["name"].startswith("zombie"):
            ends = (heal["at"] + max(0, heal["thaw"]) for heal in heals if heal["at"] > fault["at"])
            yield fault["at"], next(ends, math.inf)


def _calm(start, end, spells):
    start += WARM_UP
    for began, ended in [*sorted(spells), (end, end)]:
        if (length := min(began, end) - start) >= SHORTEST:
            count = math.ceil(length / WINDOW)
            edges = [start + length * n / count for n in range(count + 1)]
            yield from pairwise(edges)
        start = max(start, ended + SETTLE)
