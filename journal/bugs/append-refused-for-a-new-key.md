# An engine's append is refused if another write brought one of its keys meanwhile

**Cannot be fixed here.** It is an error, and nothing is lost. The append passes when it is run again. `test_an_engines_append_is_not_refused_for_a_racing_write_of_its_key` is expected to fail.

**Showed.** [The checks under faults](../reviews/promises.md) meet it in most runs. It breaks [promise 79](../../testing/checks/PROMISES.md), by which such an append is never refused for other writes of rows.

**Cause.** [The fix for two upserts of one new key](A9-two-upserts-of-a-new-key.md) has every engine's append to a table with a key claim its keys.

**No fix is possible** that keeps promise 5 too. An upsert that found no row sends just what an append sends, and must be refused here, or the key is doubled. That was the worse bug, so its fix stays.
