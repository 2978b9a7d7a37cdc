# A paused `Scan.files()` put an erased value back

**Found by** an independent test of erasure, run by a model.

**Showed.** A reader was paused as it copied a carried file out. Its put landed after cleanup had deleted that file, and the value stayed until the weekly sweep. A paused cleaner did the same.

**Cause.** Neither looked at the log again, and daily runs list only new names.

**Fix.** Both then read the fence, and `cleanup/late_copies.rs` deletes the copies of files that no retained version or pin has. The reader gets `ExpiredError`. Deleting every copy of an expired version would lose rows, as the copy of a live file may by then be its only object. Readers' copies have since been given [a folder that every vacuum lists](../readers-copies.md).

**Test.** `test_a_late_copy_stays_only_if_its_file_is_needed`.

**Cost.** One more look at the log after a call that copied anything.
