# Damage hid dropped tables without a word

**Found by** a review of the design, run by a model.

**Showed.** By reading, `dropped()` left out a table if its log, or the part of the lake's log that settles it, was damaged.

**Cause.** `Corrupt` was taken for "purged".

**Fix.** Damage outside the table is now an error. A table that is itself damaged is still left out, so that the others can be listed, but a warning names it and the object.

**Test.** None of its own.

**Cost.** None.
