# Review of the fixes to commits, SQL writes and Python's sources

**Held.**
- `since`: four writers beside large appends and compaction, by every route, while they and a relay were killed and frozen. No write passed a newer row, none was refused for nothing, and every answer matched the table.
- An upsert of 100 million keys was saved, read back and verified in 9 GB. So were 6 million through a relay, 3 million through an inbox, and a property of 100 MB.
- Staged rows were committed once, whichever write of their transaction changed them. Seven kinds of batch that were sent again after a takeover got their first answers.
- Up to 80 half-read readers held up no other read or write. No child hung in 100 rounds of forks during a process's first calls.
- Lazy Polars frames and `to_duckdb` agreed with the same rows in memory. Of about 120 ways to name a key, all but those below claimed it or were refused.

**Found and fixed.**
- `INSERT OVERWRITE` read its target after its query's tables, and erased a row whose source it had not seen ([D7](../bugs/D7-write-from-two-moments.md)).
- A compaction or a resolve between two reads refused a transaction's SQL write, and on busy tables a script that used two apart and then together could never be saved ([D7](../bugs/D7-write-from-two-moments.md)).
- A half-read `to_batches()`, or a spent one in a list, still overwrote a table ([A43](../bugs/A43-spent-reader.md)).
- Named structs, conditions over 24 deep and a merge's `NOT MATCHED BY SOURCE` claimed no key ([A7](../bugs/A7-keys-spelt-otherwise.md)).
- After Ctrl-C in a script, Python's `commit_id` passed for all of it. In a write's generator the attribute was missing ([B7](../bugs/B7-ctrl-c-leaves-no-id.md)).
- [`IN (VALUES ...)`](../bugs/in-a-list-of-values.md) was refused.
- The model had come to excuse any new row that a restore missed. It now excuses only appends.

**Left.**
- [A daemon thread inside a pyarrow reader](../bugs/daemon-thread-in-a-pyarrow-reader.md).
- `(id = 7) IS NOT FALSE` names no key, and is not promised to.
- pyarrow cannot import a column of 32 maps within each other. 31 work.
