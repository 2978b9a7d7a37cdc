# A wide statement planned for minutes, and Ctrl-C did not end the call

**Showed.** A query with 1,500 windows took 56 s to plan, and only then raised `KeyboardInterrupt`. A merge with 2,000 clauses took 24 s, and one with 1,000 ended a process that had 900 MB to spare.

**Cause.** Planning ran on the caller's thread. For each window, all columns of each window below it were listed again. To find a merge's keys, each value that it writes was restated with every clause's condition in it, and its clauses were joined in one chain of `OR`s.

**Fix.** DataFusion plans and optimises on a task of its own (`sql/src/running.rs`). Those three steps no longer repeat their work (`settle.rs`, `claims.rs`, `edits.rs`).

**Test.** `test_interrupts.py`: `ctrl_c_ends_a_call_that_is_still_planning`. `test_planning.py`: `a_merge_of_many_clauses_is_planned_in_little_memory`.

**Cost.** A hop between threads for each step. After Ctrl-C, the step that was under way runs to its end in the background, and its result is dropped.
