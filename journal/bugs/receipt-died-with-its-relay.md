# A commit vanished with a segment whose relay had died

**Found by** an independent test of what the documents admitted, run by a model.

**Showed.** A writer closed, its relay was killed a second later, and the segment was then lost. The commit was gone, and its version was given again.

**Cause.** The relay kept the receipt back for 4 s, even if the log had gone quiet.

**Fix.** A run that has not grown for 0.4 s gets its receipt. A committer that dies sooner, or in a busy log, still leaves its last run unguarded until the next write or vacuum.

**Test.** `test_a_writer_that_dies_once_its_log_is_quiet_has_left_a_receipt`.

**Cost.** Up to one more put for each commit that is followed by a pause of 0.4 to 4 s. No answer waits for it.
