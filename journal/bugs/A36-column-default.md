# A new column's default was accepted and dropped

**Showed.** Old rows held null.

**Cause.** The request's columns had no field for it.

**Fix.** A default other than null is refused, at any depth, in a create or a change. Format version 2 has none.

**Test.** `test_a_default_is_refused`.

**Cost.** None.
