"""The replay of statements must pass an honest record, and catch each that is wrongly redone."""

import pytest

from testing.checks.lake.statements import differences


def row(key, n, lane):
    return {"id": key, "tag": 0, "n": n, "lane": lane}


# A stream moves the row 0 out of the condition and the row 1 into it, just before the statement.
STEPS = {
    1: ["put", [row(0, 10, 1), row(1, 20, 0), row(2, 30, 1)]],
    2: ["put", [row(0, 10, 0), row(1, 20, 1)]],
    3: ["count"],
}


def judged(steps, *tables):
    changes = {}
    for version, (old, new) in enumerate(zip([[], *tables], tables, strict=False), 1):
        changes[version] = [it | {"_change_type": "delete"} for it in old]
        changes[version] += [it | {"_change_type": "insert"} for it in new]
    return differences(steps, changes, dict(enumerate(tables, 1)))


def after(*values):
    return [row(key, n, lane) for key, (n, lane) in enumerate(zip(values, (0, 1, 1), strict=True))]


@pytest.mark.parametrize(
    ("values", "is_right"),
    [((10, 21, 31), True), ((11, 21, 31), False), ((10, 20, 31), False), ((10, 21, 32), False)],
    ids=["honest", "not undone", "missed", "twice"],
)
def test_a_statement_is_held_to_its_own_version(values, is_right):
    assert (not judged(STEPS, STEPS[1][1], after(10, 20, 30), after(*values))) == is_right


@pytest.mark.parametrize(
    ("key", "last", "is_right"),
    [(0, (10, 21, 31), True), (0, (7, 21, 31), False), (2, (10, 21, 31), False)],
    ids=["honest", "overruled a stream", "yielded to a statement"],
)
def test_a_transaction_yields_only_to_streams(key, last, is_right):
    steps = STEPS | {4: ["yield", [row(key, 7, 0)], 1]}
    tables = STEPS[1][1], after(10, 20, 30), after(10, 21, 31), after(*last)
    assert (not judged(steps, *tables)) == is_right


@pytest.mark.parametrize(
    ("floor", "values", "is_right"),
    [
        (1, (10, 21, 31), True),
        (1, (10, 20, 31), True),
        (2, (10, 20, 31), False),
        (1, (11, 20, 31), False),
        (1, (10, 21, 30), False),
    ],
    ids=["redone", "ahead", "ahead of an earlier write", "overruled a stream", "of no version"],
)
def test_a_statement_with_a_source_is_held_to_one_version(floor, values, is_right):
    steps = STEPS | {3: ["sourced", floor]}
    assert (not judged(steps, STEPS[1][1], after(10, 20, 30), after(*values))) == is_right
