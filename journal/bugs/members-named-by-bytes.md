# Members were lost if some were named by bytes and some by text

**Showed.** `[{"a": 1}, {b"a": 2}]` and `[{"a": 1, b"b": 2}]` were saved with a null for the 2. With bytes alone, `True` among numbers was saved as 1.

**Cause.** pyarrow looks for every member by the kind of name that it met first. Our check of its values looked only by text.

**Fix.** A struct that mixes the two is refused, and the check looks as pyarrow does.

**Test.** `test_no_member_is_lost_or_changed_because_its_name_is_bytes`.

**Cost.** One pass over the names in Python's dicts. A mix is refused even if only nulls would have been lost.
