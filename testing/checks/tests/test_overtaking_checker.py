"""The judge of a burst passes a true record, and catches each lie in it."""

from collections.abc import Callable
from dataclasses import replace
from datetime import UTC, datetime

import pyarrow as pa
import pytest

from testing.checks.lake.deliveries import Row
from testing.checks.lake.overtaking import CANNOT_CLOSE, LEFT_OPEN, Burst, Read, Refusal, Write

PART, LONE = 100_000, 100_001


def at(second: int) -> datetime:
    return datetime.fromtimestamp(second, UTC)


def row(tag: int) -> Row:
    return {"id": 3, "tag": tag, "n": 0, "lane": 0}


def change(tag: int, version: int) -> Row:
    return row(tag) | {"_change_type": "upsert", "_commit_version": version}


def burst() -> Burst:
    """An upsert goes ahead of a transaction's upsert of the same key."""
    writes = {
        PART: Write({"a": ("put", 3), "b": ("put", 3)}, None, 1, 6, True, {"a": 2, "b": 1}),
        LONE: Write({"a": ("put", 3)}, 0, 2, 3, True, {"a": 1}),
    }
    reads = [
        Read("latest", 3.5, 4, {"a": 1, "b": 0}, {"a": pa.Table.from_pylist([row(LONE)])}),
        Read("latest", 4.5, 5, {"b": 1}),
        Read(at(3), 7, 8, {"a": 1}),
    ]
    batches = [(0, 1, [change(LONE, 1)]), (1, 2, [change(PART, 2)])]
    tags = {"a": [0, LONE, PART], "b": [0, PART]}
    times = {"a": [at(0), at(2), at(4)], "b": [at(0), at(4)]}
    return Burst(writes, reads, [("a", False, batches)], tags, times)


LIES: dict[str, Callable[[Burst], object]] = {
    "twice": lambda it: it.tags["a"].append(LONE) or it.times["a"].append(at(5)),
    "is at": lambda it: setattr(it.writes[PART], "is_saved", False),
    "other versions": lambda it: it.writes[PART].told.update(a=1),
    "differ in their times": lambda it: it.times.update(b=[at(0), at(5)]),
    "go back": lambda it: it.times.update(a=[at(0), at(5), at(4)]),
    "lost a version": lambda it: it.reads[1].versions.update(b=2),
    "missed an upsert": lambda it: setattr(it.writes[PART], "since", 0),
    "known to be at 2": lambda it: it.reads.append(Read("latest", 5.5, 5.6, {"a": 1})),
    "ahead of a known commit": lambda it: vars(it.writes[LONE]).update(began=5.5, ended=5.6),
    "only a part": lambda it: it.reads[0].versions.update(b=1),
    "should have been read": lambda it: it.reads[2].versions.update(a=2),
    "holds": lambda it: it.reads[0].rows.update(a=pa.Table.from_pylist([row(PART)])),
    "went on from": lambda it: it.subscriptions[0][2].pop(0),
    "should leave": lambda it: it.subscriptions[0][2][0][2][0].update(tag=PART),
    "no further than 1": lambda it: it.subscriptions[0][2].pop(),
    "no further than 0": lambda it: it.subscriptions[0][2].clear(),
}


def test_a_true_record_passes() -> None:
    assert list(burst().faults()) == []


@pytest.mark.parametrize("fault", LIES)
def test_a_lie_is_caught(fault: str) -> None:
    LIES[fault](doctored := burst())
    assert any(fault in found for found in doctored.faults())


@pytest.mark.parametrize(
    ("key", "since", "ended", "is_fair"),
    [(3, 1, 9, True), (3, 2, 9, False), (4, 0, 9, False), (3, 0, 0.5, False)],
)
def test_a_conflict_needs_an_unseen_change_of_its_key(key, since, ended, is_fair) -> None:
    (record := burst()).writes[7] = Write({"a": ("put", key)}, since, 0, ended, has_conflicted=True)
    assert (not list(record.faults())) == is_fair


@pytest.mark.parametrize(
    ("refusal", "is_allowed"),
    [
        (Refusal(LEFT_OPEN, read_only=True), False),
        (Refusal(LEFT_OPEN, read_only=False), False),
        (Refusal(CANNOT_CLOSE, read_only=True, is_of_a_time=True), True),
        (Refusal(CANNOT_CLOSE, read_only=True), False),
        (Refusal(CANNOT_CLOSE, read_only=False, is_of_a_time=True), False),
        (Refusal("timed out", read_only=False), True),
    ],
)
@pytest.mark.parametrize("has_faults", [False, True])
def test_a_refusal_needs_a_fault_and_a_promise(refusal, is_allowed, has_faults) -> None:
    record = replace(burst(), refusals=[refusal], has_faults=has_faults)
    assert (not list(record.faults())) == (is_allowed and has_faults)


def test_only_a_write_that_was_logged_after_the_last_attempt_has_overtaken_it() -> None:
    logs = [PART, LONE], [LONE, PART], [PART, LONE, PART]
    assert [burst().overtakings(log) for log in logs] == [1, 0, 0]
