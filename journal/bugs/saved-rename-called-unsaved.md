# After Ctrl-C, `resolve` called a saved rename unsaved

**Showed.** Ctrl-C came while a rename was moving its labels. The program wrote to the table once more, and `resolve(error.commit_id)` then gave `None`, though the table had its new name. A writer's claim, a pin and an edit of a namespace could do the same.

**Cause.** Such a call takes no version, so only the log's memory of its client's last request tells of it. The client was reused as soon as the writer had the answer, which the interrupted caller never got.

**Fix.** A client is not reused after a saved request that took no version.

**Test.** `test_ctrl_c_as_a_rename_ends_gives_an_id_that_outlasts_the_next_write`, and `a_saved_call_that_takes_no_version_is_still_resolved_after_its_writers_next_commits` in `testing/scenarios/tests/scenarios/outcomes.rs`.

**Cost.** A log's state keeps an entry for each such call for seven days, where it kept one for each process.
