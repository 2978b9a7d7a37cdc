# A full compaction never ended beside a stream of deletes

**Showed.** It rewrote the table again for as long as one row died during each pass.

**Cause.** A run was bounded by the ids of rows, which a rewrite keeps, and any dead row made a file worth rewriting.

**Fix.** In a full run, only the rows that were dead when it began wear a file.

**Test.** `a_full_compaction_does_not_go_back_for_rows_that_die_meanwhile`.

**Cost.** None. Rows that die during a run are left for the next.
