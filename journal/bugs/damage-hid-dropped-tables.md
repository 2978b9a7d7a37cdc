# Damage hid dropped tables without a word

**Found by** a review of the design, run by a model.

**Showed.** By reading, `dropped()` left out a table if its log, or the part of the lake's log that settles it, was damaged.

**Cause.** `Corrupt` was taken for "purged".

**Fix.** Damage outside the table is now an error. A table that was itself damaged was at first still left out, with a warning. It is now [listed as damaged](../expiring-on-proof.md#what-a-report-may-say).

**Test.** `test_it_is_listed_as_damaged`.

**Cost.** None.
