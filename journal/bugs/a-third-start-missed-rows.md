# A statement that had started three times missed rows

**Found by** the black-box check of subscribers, in CI.

**Showed.** `DELETE ... WHERE lane = 2` was saved, and left three rows that had come to match in the two versions before its own. Other writers were adding columns. It showed in 2 of 27 runs on a loaded machine.

**Cause.** On its last start, a statement that met a change of columns gave up its dependence on the rows in its reach, and was saved as a transaction would be. `7a2b1bb6` does the same.

**Fix.** It fails with the conflict, and changes nothing. That alone refused every update beside constant overwrites of another partition, as an independent test showed. So a statement that inserts nothing is now redone past an overwrite, if bounds show that it changes none of the rows which that took.

**Test.** `python/tests/api/test_starting_again.py`.

**Cost.** Beside constant changes of columns, restores or overwrites, such a statement is refused more often.
