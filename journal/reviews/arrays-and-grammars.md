# Arrays from Python, and the fuzzer's older grammars

By someone who wrote none of the fixes.

**Found, and fixed.**
- Of 60 spoilt arrays, many [ended the process or raised a panic](../bugs/panic-at-a-malformed-dictionary.md), and one had memory from beyond its buffer saved. One sound array ended it too. None came from the copy's unchecked build.
- [A Polars series in a dict lost its nanoseconds](../bugs/polars-series-lost-nanoseconds.md).
- [A reader that had failed then said that it had ended](../bugs/failed-reader-said-it-had-ended.md).

**Held.**
- 5,200 random nested arrays of dictionaries, run ends, views and list views, sliced at each level, with junk under their nulls, whole and in parts. No value was wrong before that fix or after it. 513 break their own type, and all are now saved.
- 300 random nested types, sliced, written from Polars, pandas and DuckDB, and read by all three from scans and queries.
- A file that goes missing under a stream, Polars or DuckDB: each raises.
- [Two named subqueries of one name](../bugs/two-named-subqueries-of-one-name.md), in 1,200 random nests of `WITH`, against a count of the draws that each must share. 996 were right and the rest refused. The build before that fix gave wrong answers to such nests.
- [Large imports and relays](../bugs/import-that-creates-by-relay.md), by reading only. Writes and transactions are the only requests that list files, and a long list's measure includes its seals.
  A short list is measured by its seals alone, which leaves 24 MiB for the rest.

**Seen, and left.** Three oddities of conversions, which [a later review](fixes-for-arrays-and-queues.md) fixed.

**The fuzzer is as strict as it was.** Each of its nine grammars since `b74be41` was run with its own harness, counts and seeds, on a late optimised build. The ways through the catalog were left out.
The last three pass as they are. The six before differ in the same three cases, each by the excuse that a stored decimal is cut off, which `ff3035f` took away as it made SQL round. Without that excuse the oldest passes those too.
No limit, count or seed changed, and the one rule that was narrowed for a difference, of a divisor's sign, was widened again. The three new excuses belong to new rules, and each is in `docs/sql.md`.

**Not tried.** Arrays whose length or last offset is a lie, and older releases of Polars and pyarrow. Threads, forks and signals were left to their tests.
