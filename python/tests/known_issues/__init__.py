"""The README's known issues. Each test asserts the right behaviour, and is expected to fail."""

import contextlib
import subprocess

import ledgerline as ll
import pytest
from conftest import command


def known(reason, raises=AssertionError, *, strict=True):
    """Expects only that error. A test in which a race or timing takes part is not strict."""
    return pytest.mark.xfail(reason=reason, raises=raises, strict=strict)


def or_refused():
    """A clear refusal is as right as the right rows."""
    return contextlib.suppress(ll.InvalidInputError)


def run(lake, *arguments):
    line = [command(), "--lake", *map(str, (lake, *arguments))]
    return subprocess.run(line, capture_output=True, text=True, timeout=100)


def values(table, column):
    return table.scan().to_arrow().sort_by("id")[column].to_pylist()
