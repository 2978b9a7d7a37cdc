# Subscribers

**Problem.** A stage of a pipeline polled `changes`, and kept its own place. Each poll read the head several times, and each process fetched every file, so the store's load followed the number of stages.
[docs/pipelines.md](../docs/pipelines.md) says what a user gets, and [the specification](../spec/commits.md#subscribers) how.

## What a subscriber costs

These are from `crates/ledgerline/tests/tables/subscribe/relayed.rs`, in simulated time on the `s3` profile. One writer makes 40 commits in a row. Gets are everyone's, the writer's too.
The lag is the longest from a writer's answer until a subscriber had the rows. Ranges are over six seeds, or three in the first row.

| | Gets, with 1 subscriber | With 50 | Lag with 50, in ms |
|---|---|---|---|
| No relay: each polls | 331 to 382 | 15,134 to 17,148 | 395 to 423 |
| The relay polls and fetches for all, as the writer goes round it | 237 to 298 | 249 to 288 | 254 to 335 |
| It also hears its own commits, and fetches uploaded files | 75 to 81 | 73 to 85 | 62 to 105 |
| It also takes the files from the segments that it has just put | 30 to 34 | 28 to 35 | 0 to 2 |

A read through a relay needs a look that began after the call. A subscriber needs none: an old confirmed head is late, but never wrong.
The relay keeps no queue for a subscriber. Each call names the last commit that it has, so one that is slow costs nothing until it asks, and any relay can answer the next call.

In one run of `subscribers` for 20 s, with a history of 20,000 and builds on the same machine, the wait from the writer's call was 70 ms at the median and 215 at the p99. The writers' own was 57 and 185.
The hundred subscribers took 5.6 cores, which is 190 µs for each file of 1,000 rows, and the relays 1.3. Snappy was 13% of a subscriber's time, allocation about as much, and no other function over 7%.
Sending decoded rows would save that, for over twice the bytes, where the relay already sends 750 MB a second. It was not built.

One run of 30 s on a quiet machine gave a p99 of 250 ms, which is the limit itself. Its writers had 167, and 122 when warm, so they missed `storm`'s limits. The cause was not found.
The relay encoded each subscriber's reply apart, on the threads that commit, and a burst is 250 MB of those. [It now encodes each once.](ceiling.md)

The subscribers of a busy table are now [spread over the other relays, or fetch from the store](crowds-of-readers.md#subscribers).

## Where a place is saved

None of the losers was built.

| Option | |
|---|---|
| A part of the transaction, in the table that is followed | Every later commit there would wait for each subscriber's verdict (R6) |
| One table for all places | All of a lake's pipelines would queue in one log |
| A named writer's epoch, which needs no new record | Each claim is remembered for a week, so a `done` every 50 ms would fill the state |
| A pin | It keeps one version, and changes need every version since. It also writes a snapshot each time |
| **An offset in a table that the transaction writes, and a record in the followed table that names that one** | R16 already refuses a second save of the same changes. `done()` by itself moves the record, and makes no version |

The output never changes while it exists. Otherwise two processes could each save the same changes in a different table. So a transaction that writes only elsewhere adds an empty version there.
A restore of the output leaves the place alone, as it does any offset.

After an unknown outcome, a subscriber does not take up an offset that it finds moved. Its next transaction may hold those changes again, and nothing could tell.

## Deleted keys

The log has only the hashes of the keys that a change deletes. Storing their values would lengthen every such commit for all readers, and older writers' commits would still need a search.
So each subscriber looks them up, by the key index if there is one. In `index.rs` two deletes then read one file of ten. A key that had no row gives no `delete`.
This is the cost that still follows the number of subscribers, and it has not been timed on a large table.

## What went wrong, and what is left

- The relay did not listen for its own commits while a poll was under way, which added up to 49 ms.
- A new table's creation is a transaction that its log may not have noted. A subscriber's record was refused there, and now waits.
- A quiet table's last version is a compaction, which a subscriber is never given. Its place would have expired with nothing missed, so it moves past such commits by itself.
- A call is held for a second before its caller pings. So when the relay was killed once and frozen once in 25 s, subscribers' p99 was 1.6 s, and writers' 0.33. They are now [told by other relays](failover.md), as writers are.
