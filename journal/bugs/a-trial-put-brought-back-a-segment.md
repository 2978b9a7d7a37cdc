# A relay's trial put brought back a trimmed segment

**Found by** an independent test of overload, run by a model.

**Showed.** A trial that a proxy delayed past the retention put a segment back, with values that had been erased. Handles that only read made such puts too.

**Cause.** A trial put an existing segment again, with its own bytes. Any process that pinged a stalled relay made one.

**Fix.** A trial puts an empty object at a key that no segment has. Only relays, and processes that have sent a request to a committer, make trials.

**Test.** `no_trial_puts_a_segment_again_and_a_reader_makes_none`.

**Cost.** A log whose puts were once in doubt keeps up to 15 empty objects until it is purged.
