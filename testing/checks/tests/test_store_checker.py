"""The store's checker must accept what internals/store.md allows, and nothing else."""

import pytest

from testing.checks.store.load import body_of, value_of
from testing.checks.store.verify import verify


def violations(*calls):
    """The calls follow one another. A write with no outcome was never answered."""
    events = []
    for number, call in enumerate(calls):
        verb, value, *outcome = call.replace("-", "").split(" ")
        facts = {"call": number, "key": "k", "value": value, "at": 2 * number}
        if verb == "get":
            events.append(facts | {"event": "get", "began": 2 * number})
        else:
            events.append(facts | {"event": "request", "verb": verb})
            events += [facts | {"event": "response", "outcome": outcome} for outcome in outcome]
    return verify(events).violations


@pytest.mark.parametrize(
    "calls",
    [
        ["get -", "create a ok", "create b exists", "get a", "delete - ok", "create c ok"],
        ["create a", "get -", "get a"],
        ["create a unknown", "create b ok", "get b", "delete - ok", "get a"],
        ["put a refused", "get -"],
    ],
)
def test_allowed(calls):
    assert not violations(*calls)


@pytest.mark.parametrize(
    "calls",
    [
        ["create a ok", "create b ok"],
        ["create a ok", "get -"],
        ["create a exists"],
        ["put a ok", "put b ok", "get a"],
        ["put a ok", "delete - ok", "get a"],
        ["put a refused", "get a"],
        ["put a unknown", "get a", "put b ok", "get a"],
        ["create a ok", "create b unknown", "get b"],
    ],
)
def test_forbidden(calls):
    assert violations(*calls)


def test_one_wrong_byte_is_seen():
    value = "0123456789ab-1000"
    body = bytearray(body_of(value))
    assert value_of(bytes(body)) == value
    body[500] ^= 1
    assert value_of(bytes(body)) == "garbled"
