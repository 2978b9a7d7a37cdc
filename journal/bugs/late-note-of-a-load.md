# An overwrite doubled a row, if the note of its load was put back

**Showed.** A put of [a client's loads](D1-overwrite-erases-appends.md) that lands late hid the load by which a job had read. A row that it had written again was then spared too.

**Cause.** The notes were read from the bucket each time, and the last put to land wins.

**Fix.** Notes count their edits, and a server prefers the one that it remembers unless the stored one is newer.

**Test.** `test_a_note_of_loads_that_lands_late_hides_no_later_load`.

**Cost.** A little memory for each client and table. It helps only if the client's next request reaches the same server.
