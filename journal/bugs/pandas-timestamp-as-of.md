# `as_of=pd.Timestamp.now()` raised a `TypeError` about `tz_convert`

**Showed.** With any pandas `Timestamp` that has no zone.

**Cause.** It is a `datetime`, but its `astimezone` is another method.

**Fix.** It is made a plain `datetime` first. `NaT` is an `InvalidInputError`.

**Test.** The reads at a time in `python/tests/test_tables.py`.

**Cost.** None.
