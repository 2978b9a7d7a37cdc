# Whole transactions for Spark and Trino

Iceberg's protocol loads one table at a time. After a load of `a` and a transaction over `a` and `b`, a load of `b` must show the transaction if it begins a new query, and must not if it is part of a join.
[The specification](../spec/catalog.md#several-tables) has the rules that came of this.

Trino's queries have since [come to need no notes](cheap-loads.md#trino-without-notes).

## What was tried

| Option | Outcome |
|---|---|
| The catalog plans scans, and moves the earlier table forward | Built in full, with pruning. Spark's joins were right with a transaction before any one request, and beside a stream. But with Iceberg 1.12 every `readStream` then fails as it starts, with "FileIO is not available: planFiles() must be called first", and a stream's load looks like a query's. Also, a scan that names the current snapshot is sent as a plain one is, and Trino 483 never asks for a plan. Taken out again |
| Refuse the later load while the earlier table has had no scan reported | Kept for Trino's unnamed queries, and for frames that may have kept a list. Alone it would refuse nearly every join beside a stream, and a query after any frame that was made and not run |
| Overwrite the earlier table's list with a newer version's | Not built. Another thread's load could move one table of a query that has read the other |
| Overwrite it with a list that cannot be read | Chosen for Spark. It needs no guess at which loads are one query's, and queries in turn never notice it |
| Hold the later table back | Chosen where the query is known: by Trino's exchange of tokens, and by Spark's two rounds of loads. It turns the refusal into the right answer |

One wrong guess was that Spark reads through its second load. If that shows the same snapshot, it keeps the first handle, and with it any list that the handle has read.

## Cost

Spark counted two tables in one query, in debug builds on a busy machine, over three alternate runs.

| | Before | After |
|---|---|---|
| Quiet tables, median | 1.37, 1.38 and 1.49 s | 1.34, 1.27 and 1.81 s |
| Beside a stream of transactions, median | 2.8, 2.8 and 3.2 s | 6.6, 6.4 and 6.5 s |
| Of those 30 queries, torn | 25 | 0 |
| Refused | 0 | 6 |
| Of 30 queries of one table each, from two threads, refused | 0 | 0 |

Most of the added time is two loads' waits for a scan that does not come. Those waits are what spares the threads.
The query that first meets the stream is refused, since it opens a version that it has scanned. In those runs a refused load also passed for the first load of the next query, which it no longer does.
A load that opens a table costs four more gets and two puts for its session's note. Spark's costs another five gets and a put.

## What is left

The catalog [no longer guesses](catalog-guesses-nothing.md#queries) at Spark's two rounds, or at Trino's unnamed queries. Two things are left, as the protocol names no query.

- A table that an earlier statement of Trino's `START TRANSACTION` loaded is not counted.
- Reports are sent in the background. If one is lost, the catalog does not know that a frame has kept a list, or that an insert had read its table. Nor does a report say which thread scanned.

`test_iceberg_sessions.py` has a test that names the wrong answer for each.
