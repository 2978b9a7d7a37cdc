"""The checkers of those who follow a lake: subscribers and backups."""

from collections import defaultdict
from itertools import pairwise

from . import rows
from .history import Highest


def _grouped(events, by):
    groups = defaultdict(list)
    for event in events:
        groups[event[by]].append(event)
    return groups


def subscribed(history):
    """A subscriber gets every commit once, whole and in order, from where it asked to begin."""
    for heard in _grouped(history.events["heard"], "subscription").values():
        first = heard[0]
        if first.get("asked") not in (None, first["after"]):
            yield f"it began elsewhere: {first}"
        from_now = first.get("asked") is None and "name" not in first
        if from_now and first["after"] < history.acknowledged[first["table"]].before(
            first["began"]
        ):
            yield f"it began before the latest version: {first}"
        for one, other in pairwise(heard):
            if one["through"] != other["after"]:
                yield f"{other} came after {one}"
        for event in heard:
            yield from _wrong_changes(history, event)


def _wrong_changes(history, event):
    table, span = event["table"], range(event["after"] + 1, event["through"] + 1)
    versions, changes = [version for version, _ in event["changes"]], dict(event["changes"])
    if versions != sorted(changes.keys() & span):
        yield f"the versions are out of order, or of their span: {event}"
    if event["through"] > history.last.get(table, event["through"]):
        yield f"{table} ends at {history.last[table]}, before {event}"
    for entry in filter(None, map(history.entries[table].get, span)):
        if tuple(changes.get(entry["version"], rows.EMPTY)) != tuple(entry["change"]):
            yield f"{entry} was heard as {changes.get(entry['version'])}, by {event.get('by')}"


def resumed(history):
    """A named subscriber resumes from its place, which was saved with its writes or not at all."""
    tried, saved = (
        {
            name: Highest((event["at"], event["place"]) for event in events)
            for name, events in _grouped(history.events[kind], "name").items()
        }
        for kind in ("placing", "placed")
    )
    for event in history.events["resumed"]:
        name, place = event["name"], event["place"]
        least = saved[name].before(event["began"]) if name in saved else -1
        if least >= 0 and not least <= place <= tried[name].before(event["at"]):
            yield f"its place had been saved as {least}: {event}"
        if event["gaps"] or event["copied"] not in ([], [place]):
            yield f"its writes do not lead up to its place, once each: {event}"
    for event in history.events["usurped"]:
        yield f"an instance that had lost its name saved a place: {event}"
    for event in history.events["failed"]:
        if (event["what"], event["error"]) == ("copier", "ExpiredError"):
            yield f"a place did not hold its versions: {event}"


def backed_up(history):
    """A copy never goes back, however its backup is killed."""
    looks = sorted(history.events["backup"] + history.events["no backup"], key=lambda e: e["at"])
    for events in _grouped(looks, "copy").values():
        for one, other in pairwise(events):
            later = other.get("versions", {})
            if any(later.get(t, -1) < version for t, version in one.get("versions", {}).items()):
                yield f"{other} came after {one}"
