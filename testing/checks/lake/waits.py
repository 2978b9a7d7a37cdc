"""Did the calls of slow and crowded readers end in time?"""

import math
from collections import defaultdict

from .rate import dealt

RECOVERY = 20  # seconds after each fault, as journal/crowds.md found for readers and writers


class Waits:
    """A call's time counts only while no fault is under way or just over."""

    def __init__(self, history, spells=()):
        self._spells = sorted((a, b + RECOVERY) for a, b in [*spells, *dealt(history)])
        end = min((event["at"] for event in history.events["load ended"]), default=-math.inf)
        answers = {event["call"]: event for event in history.events["answered"]}
        self._calls = [
            (call, answers.get(call["call"], {"at": end, "error": "no answer"}))
            for call in history.events["asked"]
        ]

    def calm(self, start, end):
        seconds = 0
        for began, ended in [*self._spells, (end, end)]:
            seconds += max(0, min(began, end) - start)
            start = max(start, ended)
        return seconds

    def _undisturbed(self, call, answer):
        return not any(a < answer["at"] and call["at"] < b for a, b in self._spells)

    def faults(self):
        for call, answer in self._calls:
            # `kept` judges an ExpiredError.
            refused = answer["error"] not in (None, "no answer", "ExpiredError")
            if (took := self.calm(call["at"], answer["at"])) > call["within"]:
                yield f"{took:.0f} s of calm passed between {call} and {answer}"
            elif refused and self._undisturbed(call, answer):
                yield f"no fault explains {answer}, to {call}"

    def _answered(self):
        waits = defaultdict(list)
        for call, answer in self._calls:
            if not answer["error"] and self._undisturbed(call, answer):
                waits[call["who"]].append(answer["at"] - call["at"])
        return waits

    def unanswered(self):
        return {call["who"] for call, _ in self._calls} - self._answered().keys()

    def figures(self):
        figures = {}
        for who, waits in self._answered().items():
            figures[f"{who}: answers in the calm"] = len(waits)
            figures[f"{who}: longest wait in the calm"] = round(max(waits), 1)
        return figures
