# A delete by a subquery and a list takes gigabytes

**Showed.** 200,000 ids and 365 days took 3 GB and wrote a set of 515 MB, on a table of two rows.

**Cause.** Each joined row was multiplied by each listed value, with no limit. Two lists had a limit, but past it claimed nothing, so an upsert could be missed.

**Fix.** Past its limit, either kind of write claims the range of its condition, as an overwrite does.

**Test.** `test_keys_that_are_too_many_to_list_are_claimed_as_a_range`.

**Cost.** Such a write is refused by any racing upsert or delete in its range. Appends still pass.
