# An overwrite doubled a row, if the note of its load was put back

**Showed.** A put of [a client's loads](D1-overwrite-erases-appends.md) that lands late hid the load by which a job had read. A row that it had written again was then spared too.

**Cause.** The notes were read from the bucket each time, and the last put to land wins.

**Fix.** Each edit of a note is put under its number, if absent. The client's own key only says where to start looking for the newest. So no edit is lost to a late put, or to another server's edit.

**Test.** `test_a_note_of_loads_that_lands_late_hides_no_later_load`.

**Cost.** A Java client's load makes two more gets, and one more put whenever it changes the note. Those small objects go with the day's cache.

**Tried.** A server preferred the note that it remembered. The row was still doubled if the client's next request reached another server.
