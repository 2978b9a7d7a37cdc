# `apply` hung if its generator wrote, and other threads' writes with it

**Showed.** A generator appended to an audit table while `apply` was reading the store's clock.

**Cause.** Python's code ran whenever a batch had been handed over, so the write stood still wherever it then was: here, inside the clock's lock.

**Fix.** Python's code runs only while the write is waiting for rows, where it holds nothing (`python/src/feed.rs`).

**Test.** `python/tests/test_sources.py`: `test_the_source_of_apply_may_write_while_the_clock_is_being_read`.

**Cost.** The next batch is no longer made ahead of need. Encoding and uploads still overlap with making it.
