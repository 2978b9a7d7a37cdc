# `repair` of a sound lake failed beside a cleaner

**Found by** the seeded test of losses, written by a model.

**Showed.** It changed nothing, and failed with "that part of the history has expired".

**Cause.** A cleaner trimmed a log that its rehearsal was replaying.

**Fix.** The rehearsal begins again. After four tries it says to stop the other process.

**Test.** `whatever_the_lake_loses_a_repair_is_whole_or_refuses_and_the_backup_loses_nothing`.

**Cost.** None.
