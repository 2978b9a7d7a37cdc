# A read-only reader could not read the latest version after a crash

**Found by** an independent review of what the documents admitted, run by a model.

**Showed.** A relay and its writers were killed amid many transactions. A reader that may not write got `UnavailableError` until a relay or a writer came.

**Cause.** A verdict had landed before the segment that closes its [open part](../open-parts.md). The part then has no final version, and only a write can give it one.

**Fix.** Parts are opened only in a table with `open-parts=true`. A part that an earlier release's committer opens can still be left so.

**Test.** `by_default_a_reader_that_may_not_write_reads_what_a_dead_coordinator_committed`. The tests of open parts now set the property.

**Cost.** It was not measured again. In the design's simulation of 1,000 transactions a second, warm appends had a p99 of 275 ms without openings and 185 with them, and transactions 299 and 388. Under 40 a second nothing changes.

**Since then** parts are [closed by a message](../closing-parts.md). That strands no reader, and is the default.
