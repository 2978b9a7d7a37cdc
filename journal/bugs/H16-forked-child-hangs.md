# A forked child hung

**Showed.** At its first query, if another thread was making the process's first; or on an Arrow stream that was opened before the fork.

**Cause.** The child inherited the lock of a static that was being made. The stream waited for threads that only the parent has.

**Fix.** The statics are made, or waited for, before a fork. A stream belongs to its process, as a scan does, and gives an error elsewhere.

**Test.** `python/tests/test_sources.py`: `test_a_child_may_be_forked_during_the_first_query`, `test_a_stream_from_before_a_fork_is_refused_in_the_child`.

**Cost.** A process's first fork makes the SQL planner's session, even if it uses no SQL.
