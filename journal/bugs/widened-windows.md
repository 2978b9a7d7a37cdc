# A window that passed on text failed, or made a sort spill

**Found by** an independent test of recent fixes, run by a model.

**Showed.** An internal error if a text column equalled the expression in `PARTITION BY`. A sort after a window spilled rows that fitted in memory.

**Cause.** The cast to wide text hid the order of the rows. Each slice of the window's result was charged for the buffers of the whole.

**Fix.** A window is left as it is where the cast would hide that order. Its result is cut up only if it is over 2 GiB, and each piece is a copy.

**Test.** `test_a_window_passes_on_a_text_that_equals_its_key` and `test_a_sort_after_a_window_needs_no_disk_if_its_rows_fit`.

**Cost.** One more copy of such a window's other columns. A window that is left as it is holds 2 GiB of a text at most.
