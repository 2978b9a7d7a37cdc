# Relays and maintainers grew with the tables that they met

**Found by** a list of what the documents admitted, made by a model.

**Showed.** At 40 commits a second over 100,000 tables, a relay reached 1.9 GB in half an hour, and a maintainer 2.2 GB.

**Cause.** Only time limited what was kept. An idle committer stayed for ten minutes, and so did a log that nothing used, at about 60 KB for each table. A maintainer visits each table more often than that, so it forgot none.

**Fix.** [Open logs have a budget in bytes](../bounded-memory.md). Three small maps by table have limits too: guesses at names, announced logs, and the last names of files.

**Test.** `a_relay_forgets_the_tables_that_it_used_longest_ago_and_commits_to_them_again`, and the workload `many-tables`.

**Cost.** A table that was forgotten is read again. The design's entry has the figures.
