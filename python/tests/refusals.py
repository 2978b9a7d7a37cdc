"""Valid SQL that is refused. journal/bugs/valid-queries-that-are-refused.md says what to write."""

import re

import ledgerline as ll
import pytest


def refused(words, *, strict=True):
    """Marks a test that is expected to fail, but only by a refusal in these words."""
    raises = pytest.RaisesExc(ll.InvalidInputError, match=re.escape(words))
    return pytest.mark.xfail(raises=raises, strict=strict, reason=f"refused: {words}")


def refused_case(value, words, *, strict=True):
    return pytest.param(value, marks=refused(words, strict=strict))
