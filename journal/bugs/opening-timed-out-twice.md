# In an outage, opening a table took twice its timeout

**Showed.** `lake.table("t")` failed after 8.0 s with `timeout=4`.

**Cause.** When the name's label or its table's log timed out, the writer went on to ask the lake log. Readers already stopped there.

**Fix.** `table_id` stops there too.

**Test.** `test_opening_a_table_in_an_outage_does_not_time_out_twice`.

**Cost.** None.
