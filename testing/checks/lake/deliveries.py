"""Judges what subscribers were given, by running what was sent on plain rows."""

from collections.abc import Iterator
from typing import Any

import pyarrow as pa

from .history import CLOCK_SLACK
from .rows import COLUMNS
from .statements import effect_of

Row = Event = dict[str, Any]
Step = list[Any]

COPIER = "named copier"  # it saves its place with its output, and runs in two processes at once
WITH_OLD_ROWS = ("old rows", COPIER)
GOING = ("delete", "update_preimage")


def without_nulls(rows: pa.Table) -> list[Row]:
    return [{name: it for name, it in row.items() if it is not None} for row in rows.to_pylist()]


def reached(events: list[Event]) -> dict[str, int]:
    """The last version that each subscriber has dealt with."""
    found: dict[str, int] = {}
    for it in events:
        ends = ["done"] if it["who"].startswith("named") else ["given", "fell behind"]
        if it["event"] in ends:
            found[it["who"]] = max(found.get(it["who"], 0), it["through"])
    return found


class Versions:
    """The rows by key, and the columns, that each version must have."""

    def __init__(self, steps: dict[int, Step], last: int = 0) -> None:
        self.rows: list[dict[int, Row]] = [{}]
        self.columns = [set(COLUMNS)]
        self._touched: list[set[int]] = [set()]
        for version in range(1, max(last, *steps) + 1):
            table = self.rows[-1]
            match steps.get(version):
                case None:
                    effect = {}
                case ["restore", old]:
                    effect = dict.fromkeys(table) | self.rows[old]
                case ["put" | "keep", rows]:
                    effect = {it["id"]: table.get(it["id"], {}) | it for it in rows}
                case step:
                    effect = effect_of(table, step, {})
            self.rows.append({key: it for key, it in (table | effect).items() if it})
            self.columns.append(self.columns[-1].union(*filter(None, effect.values())))
            self._touched.append(set(effect))

    def misread(self, version: int, rows: pa.Table) -> Iterator[str]:
        found, due = without_nulls(rows), self.rows[version]
        if set(rows.column_names) != self.columns[version]:
            yield f"{version} has the columns {rows.column_names}, not {self.columns[version]}"
        elif len(found) != len(due) or {it["id"]: it for it in found} != due:
            yield f"{version} holds {found}, not {due}"

    def misgiven(self, after: int, through: int, rows: list[Row], old_rows: bool) -> Iterator[str]:
        """The changes must lead from each version to the next."""
        order = [it["_commit_version"] for it in rows]
        if (bounded := [after + 1, *order, through, len(self.rows) - 1]) != sorted(bounded):
            yield f"({after}, {through}] has the versions {order}"
            return
        for version in range(after + 1, through + 1):
            own = [it for it in rows if it["_commit_version"] == version]
            if fault := self._misstep(version, own, old_rows):
                yield f"version {version} {fault}: {own}"

    def _misstep(self, version: int, changes: list[Row], old_rows: bool) -> str | None:
        table, seen = dict(self.rows[version - 1]), set()
        for change in changes:
            row = {name: it for name, it in change.items() if not name.startswith("_")}
            kind, key = change["_change_type"], row["id"]
            if (key, kind in GOING) in seen or key not in self._touched[version]:
                return f"repeats or invents a change of {key}"
            seen.add((key, kind in GOING))
            old = table.pop(key, None)
            is_by_key = kind == "upsert" or (kind == "delete" and row == {"id": key})
            if (old_rows or not is_by_key) and old != (row if kind in GOING else None):
                return f"gives {change} where the row was {old}"
            if kind not in GOING:
                table[key] = row
        due = self.rows[version]
        wrong = {key: due.get(key) for key in table | due if table.get(key) != due.get(key)}
        return f"should leave {wrong}" if wrong else None

    def miscopied(self, copy: list[Row]) -> Iterator[str]:
        """The copier's output has each change once. It copies only the first columns."""
        rows = []
        for it in sorted(copy, key=lambda it: (it["version"], it["kind"] not in GOING)):
            version, kind = it["version"], it["kind"]
            whole = self.rows[min(version, len(self.rows) - 1) - (kind in GOING)].get(it["id"], {})
            own = {name: it[name] for name in COLUMNS}
            rows.append(whole | own | {"_change_type": kind, "_commit_version": version})
        return self.misgiven(0, len(self.rows) - 1, rows, old_rows=True)


def misdelivered(
    versions: Versions, events: list[Event], sent: dict[int, float], retention: float
) -> Iterator[str]:
    """`sent` has the time at which each version's write began."""
    furthest: dict[str, int] = {}
    done: list[Event] = []
    for event in events:
        who, after, through = event["who"], event.get("after", 0), event.get("through", 0)
        faults = []
        if event["event"] == "done":
            done.append(event)
        elif event["event"] == "fell behind":
            superseded = max(at for version, at in sent.items() if version <= after + 1)
            if event["at"] < superseded + retention - CLOCK_SLACK:
                faults.append(f"version {after} expired early")
        elif event["event"] == "given":
            faults += versions.misgiven(after, through, event["rows"], who in WITH_OLD_ROWS)
            if not faults and set(event["columns"]) != versions.columns[through]:
                faults.append(f"version {through} came with the columns {event['columns']}")
            if event["follows"] not in (None, after):
                faults.append(f"it went on from {after}, not from {event['follows']}")
            saved = [it for it in done if it["who"] == who and it["at"] < event["subscribed"]]
            if any(after < it["through"] for it in saved):
                faults.append(f"it went back to {after}, behind its saved place")
        place = through if event["event"] == "done" else after
        passed = versions.rows[furthest.get(who, 0) : place + 1]
        if any(it != passed[0] for it in passed):
            faults.append(f"it missed the changes from {furthest.get(who, 0)} to {place}")
        furthest[who] = max(furthest.get(who, 0), through)
        yield from (f"{who}: {fault}" for fault in faults)
