# A delete that names a key is saved over an upsert that it missed

**Showed.** The row stayed if the key was named by a tuple with a constant of another type, by a join on a tuple, by two subqueries, or beside a subquery under `OR`.

**Cause.** Constants counted only in their column's own type. In SQL only the filters that reached the scan were looked at, and one join at a time.

**Fix.** Every filter and join above the target is read back as one condition, in which a key's column may equal a constant of any type or a value from another side. Those sides are run, and their values multiplied out.
Structs with named members count as tuples do, at any depth that can be parsed, and so does a merge's `NOT MATCHED BY SOURCE AND ...`.
What cannot be listed is claimed as a range. Lookups in the key index still go only by constants that are exact.

**Test.** `python/tests/test_named_keys.py`.

**Cost.** A side of a join is run once more for each way in which it gives the key.
