# An overwrite brought back a row that was deleted from both of its tables

**Found by** the first run of `sql/test_races.py`.

**Showed.** `INSERT OVERWRITE t SELECT * FROM s` had read a row that `t` lacked. Another client deleted it from `s`, and then from `t`. The overwrite was saved, and `t` had the row.

**Cause.** Only a change of rows refused an overwrite, and the second delete matched none.

**Fix.** An overwrite from other tables is refused by a condition that may have met its rows, and by any commit but an append that claims a key.

**Test.** That sweep, where `overwrite from s` meets the rivals that erase.

**Cost.** Such a delete refuses it even if its sources are unchanged.
