# A repair said nothing of pins that had lost their names

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** The lake's log was lost with its bookmark and its receipts. `repair` gave the tables their names again and exited with 0, and a later vacuum deleted the files of every pin. Where `repair` did notice, it advised pinning again, which failed once the version was past its retention.

**Cause.** It looked for pins with no name only if a bookmark or a receipt had told of the loss. An expired version can be pinned only by way of another pin, and that needs a name.

**Fix.** A verdict or a name that only the tables still have also counts as proof of a loss, so the repair asks first. A pin whose name is given up is then listed under its id, such as `pin-00c0ffee00c0ffee`, and keeps its versions and its lifetime. In a backup it gets no name, since that would end the backup.

An independent test of the fix, run by a model, found that the kept pin gave a table under a name which it had taken later. Such a table is now `recovered_ID` there: `test_a_kept_pin_gives_no_table_a_name_that_it_took_later`.

A repair that was killed after it had mended the lake's log left the next one no sign of the loss. [A stored plan](../repair-plan.md) ended that.

**Test.** `test_a_pin_that_has_lost_its_name_keeps_an_expired_version`. Also `test_a_pin_is_named_though_nothing_else_tells_of_the_loss`.

**Cost.** One more segment in the lake's log.
