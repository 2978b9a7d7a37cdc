# A job that could not see its snapshot property saved its batch twice

**Found by** a reading of the known issues, and then shown with PyIceberg by an independent test, run by a model.

**Showed.** After more commits than a load reads, a job found no property of its last run, and appended its batch again.

**Cause.** Such a load shows no earlier label, and nothing told the job.

**Fix.** A commit is refused if it sets a property that a retained commit set and its load did not show. A client that is never shown labels may set none. To read every commit at each load would take a million an hour at 300 a second, and to keep the values in the table's state would change the format.

**Test.** `test_no_value_is_shown_that_an_unread_commit_may_have_replaced`.

**Cost.** A property's first use searches the log. On a table that retains over 100,000 commits, a property that is not shown is refused unsearched, even one that only describes its job.
