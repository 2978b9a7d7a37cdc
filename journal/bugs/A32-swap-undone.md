# One handle and one past time gave two tables' rows, after a swap was undone

**Showed.** A handle read its own table at a time when another had its name, until it took that name back.

**Cause.** The name's holder was looked for only if the handle's table had taken the name since, which later renames change.

**Fix.** At a time, a handle reads whichever table had its name then, or else its own, as the reference says. Nothing later enters into that.

**Test.** `test_a_handle_reads_a_past_time_the_same_whatever_is_renamed_later`.

**Cost.** A handle whose table has been renamed reads the lake log for each read by time.
