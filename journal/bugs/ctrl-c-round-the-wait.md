# Ctrl-C just after a commit gave no id, and a source's own commit could pass for the write's

**Showed.** A press that fell in a call's Python code, after its commit was saved, raised a `KeyboardInterrupt` with no `commit_id`.
And if the generator of a write's rows made a write of its own, Ctrl-C or `CommitUnknownError` in that one reached the outer caller with the inner id. `resolve` then said "saved", of a write that had never been sent.

**Cause.** The id was put on the exception only within the native wait, and the innermost call had the last word.

**Fix.** Each method of a lake, a table, a snapshot and a transaction keeps what it has itself sent, and puts that on whatever interrupts it (`_interrupts.py`). The ids of inner calls stay in `commit_ids`.
A source's `CommitUnknownError` becomes an `IndeterminateError` that names its commit.

**Test.** `test_sources.py`: `test_ctrl_c_anywhere_in_the_python_code_of_a_write_tells_whether_it_was_saved` presses at every place where Python looks for a signal. Also
`test_ctrl_c_in_a_write_that_a_source_makes_does_not_call_the_outer_write_saved` and `test_a_source_s_own_unknown_commit_does_not_pass_for_the_write_s`.

**Cost.** One more frame in each call, and in its tracebacks.

**Tried.** Remembering the thread's last wait: a signal's handler that itself calls the lake wiped that out.
