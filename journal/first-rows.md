# First rows and ends, by a cutoff

`ORDER BY seq DESC LIMIT 10` read the whole table, and `max(seq)` the whole column. A scan took no order, and no statistic of ours is exact: bounds are cut short, and they count dead and superseded rows.

## Options

- **Answering `max` from bounds** is wrong as soon as the highest row is deleted. It was not built.
- **DataFusion's dynamic filter** tightens as its sort sees rows. But every partition starts at once, and each fetches several row groups ahead, so on 32 cores most of a table of this size is under way before the first value comes back. It also needs the second pushdown of filters, which is off. It was not built.
- **A search before the scan** was chosen. While the scan is planned, it reads the sorted column and the condition's columns in the row groups whose bounds promise most. Once it has seen enough live rows that meet the condition, the last of them is the *cutoff*.

The cutoff is a real row's value, and it becomes one more filter. So bounds only guide the search, and rule rows out by the code that every `WHERE` uses. The plan above the scan is unchanged, and reading the filter's column first spares the other columns.

The search goes in rounds of 1, 8, 64 and more files, and remembers each row group that it has taken, since a row that was counted twice would give too strict a cutoff. It ends when no bound can beat the cutoff, or after a quarter of the rows or two million. Any cutoff that it has by then is still true.
With one sort key, and for `min` and `max`, a file that can only tie is left out too. A NaN gives no cutoff, and a zero stands for both zeros.

It applies where only projections and one filter lie between the scan and the sort or the aggregate, with at most 65,536 rows wanted. A table of up to 16 files and 4 MiB is read in one round, so it is not searched.

## What it gains

Three million rows of 12 columns were loaded at once, but for 20 small appends. Each query ran once, on a new handle, and its first column was held against DuckDB's. Both builds read the same files, of 186 MB. Both are debug builds, so only the ratio of their processor times means anything.

| | MB before | MB after | Processor seconds before | After |
|---|--:|--:|--:|--:|
| The last 10 by a rising number | 185.7 | 0.1 | 11.6 | 0.09 |
| The first 10 by it, which lie in a large file | 185.7 | 2.2 | 11.4 | 0.25 |
| Its `max` | 15.3 | 0.1 | 1.14 | 0.07 |
| `min` and `max` of two scattered floats | 29.2 | 3.5 | 1.59 | 0.65 |
| The top 10 by a scattered float | 185.7 | 33.4 | 11.9 | 2.1 |
| The first 10 by a random key | 185.8 | 70.5 | 12.0 | 4.2 |
| The latest 100 that meet a loose condition | 188.6 | 0.7 | 12.4 | 0.11 |
| The latest 10 of one customer's 30 rows | 35.6 | **47.0** | 2.1 | **2.3** |
| The same, of one column | 17.0 | **26.6** | 1.3 | **1.6** |

**It loses where the condition is rare.** The search then ends with no cutoff, and what it had fetched ahead is wasted. At first it fetched 16 row groups ahead, and the last row read 34.7 MB. It now fetches four. The rounds also add waits, which were not timed.

## Tests

The fuzzer's way `FirstRows` has tables of 40 appends, as its others are too small to be searched. It agreed with DuckDB on ten fresh seeds of 200 queries.
`python/tests/sql/test_first_rows.py` adds many row groups, imported files, superseded first rows, a transaction's own writes and texts that no bound tells apart. It also deletes the files that must not be opened.
[An attack](reviews/views-paths-and-first-rows.md) on this and on joins by the key index found no wrong answer.

## What is left

Nothing passes a join, a union or a computed sort key. For scattered values, each of up to ten row groups still costs its whole column, since pages have no bounds.
