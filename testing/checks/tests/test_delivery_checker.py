"""The judge of subscribers must pass an honest record, and catch each doctored one."""

from collections.abc import Callable
from typing import Any

import pyarrow as pa
import pytest

from testing.checks.lake.deliveries import Event, Row, Versions, misdelivered
from testing.checks.lake.rows import COLUMNS

RETENTION = 60
FIRST, SECOND, ABORTED = ({"id": key, "tag": key, "n": 0, "lane": 0} for key in range(3))
WIDER = FIRST | {"x": 7}
# Version 3 is a compaction.
STEPS = {1: ["put", [FIRST]], 2: ["append", [SECOND]], 4: ["keep", [{"id": 0, "x": 7}]]}
VERSIONS = Versions(STEPS)
CHANGES = [
    (1, "insert", FIRST),
    (2, "insert", SECOND),
    (4, "update_preimage", FIRST),
    (4, "update_postimage", WIDER),
]


def change(version: int, kind: str, row: Row) -> Row:
    return row | {"_change_type": kind, "_commit_version": version}


def given(who: str, after: int, through: int, **facts: Any) -> Event:
    rows = [change(*it) for it in CHANGES if after < it[0] <= through]
    event = {"event": "given", "who": who, "after": after, "through": through, "follows": after}
    return event | {"rows": rows, "columns": [*COLUMNS, *["x"] * (through == 4)]} | facts


def honest() -> list[Event]:
    return [
        given("old rows", 0, 2),
        given("old rows", 2, 4),
        given("named", 0, 2, follows=None, subscribed=0),
        {"event": "done", "who": "named", "through": 2, "at": 5},
        given("named", 3, 4, follows=None, subscribed=6, rows=[change(4, "upsert", WIDER)]),
        {"event": "fell behind", "who": "plain", "after": 0, "through": 4, "at": RETENTION},
    ]


def judged(events: list[Event]) -> str:
    return "\n".join(misdelivered(VERSIONS, events, dict.fromkeys(STEPS, 0), RETENTION))


LIES: dict[str, tuple[Callable[[list[Event]], object], str]] = {
    "a row is missed": (lambda it: it[0]["rows"].pop(), "should leave"),
    "a batch is missed": (lambda it: it.pop(0), "missed"),
    "a row comes twice": (lambda it: it[4]["rows"].append(it[4]["rows"][0]), "repeats"),
    "a batch comes twice": (lambda it: it.append(it[1] | {"follows": 4}), "went on from"),
    "out of order": (lambda it: it[0]["rows"].reverse(), "has the versions"),
    "an aborted row": (lambda it: it[0]["rows"].append(change(2, "insert", ABORTED)), "invents"),
    "a wrong old row": (lambda it: it[1]["rows"][0].update(n=1), "where the row was"),
    "no old row": (lambda it: it[1].update(rows=it[4]["rows"]), "where the row was"),
    "a kept value is lost": (lambda it: it[4]["rows"][0].pop("tag"), "should leave"),
    "an aborted column": (lambda it: it[1]["columns"].append("never"), "with the columns"),
    "a place goes back": (lambda it: it.append(it[2] | {"subscribed": 6}), "went back"),
    "a place leaps": (lambda it: [it.pop(2), it.pop(2)], "missed"),
    "early expiry": (lambda it: it[5].update(at=RETENTION / 2), "expired early"),
}


def test_an_honest_record_passes() -> None:
    assert not judged(honest())


@pytest.mark.parametrize("lie", LIES)
def test_a_doctored_record_fails(lie: str) -> None:
    (doctor, complaint), events = LIES[lie], honest()
    doctor(events)
    assert complaint in judged(events)


@pytest.mark.parametrize(
    ("changes", "is_right"),
    [(CHANGES[::-1], True), (CHANGES[:2], False), (CHANGES + CHANGES[2:], False)],
    ids=["honest", "a place without its output", "an output without its place"],
)
def test_the_copy_has_each_change_once(changes: list[tuple[int, str, Row]], is_right: bool) -> None:
    copy = [row | {"kind": kind, "version": version} for version, kind, row in changes]
    assert (not list(VERSIONS.miscopied(copy))) == is_right


@pytest.mark.parametrize(
    ("first", "is_right"),
    [
        ({"x": 7, "y": None}, True),
        ({"x": None, "y": 7}, False),
        ({"x": 7, "y": None, "z": None}, False),
    ],
    ids=["honest", "another column", "a failed write's column"],
)
def test_a_value_stays_in_its_column(first: Row, is_right: bool) -> None:
    versions = Versions(STEPS | {5: ["keep", [{"id": 1, "y": 8}]]})
    rows = pa.Table.from_pylist([FIRST | first, SECOND | {"y": 8}])
    assert (not list(versions.misread(5, rows))) == is_right
