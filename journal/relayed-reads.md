# What a read costs beside a relay

**Problem.** In `tenfold-lake` a read cost its analyst 7 ms and 11 requests, and over 1% got no answer. The next target has twelve times as many reads, over 100,000 tables.
[spec/commits.md](../spec/commits.md#reading-through-a-relay) has what was built.

## The roofline

These are estimates. A read needs one look that began after it: one get for a table that its relay holds, and four in two rounds for any other. Readers share looks, so a hot table costs at most 33 a second.
A plan must unpack about 60 bytes and write about 200 for each file, or 0.1 µs. A hot table's 5,000 small files should then take 0.5 ms, and a new process adds a connection and a key agreement.
The requests are now near that. The reader's time is not: a read takes 3.7 ms on average.

## Each change's gain

A reduced `tenfold-lake`: 12 s, 2,000 tables, 2,000 commits and 1,000 reads a second. One run each, on a machine that was also compiling.

| | Reads, p50 / p99 in ms | Unanswered | Analysts' cores; MB | Requests for a read: its own; relays' |
|---|---|---|---|---|
| Before | 919 / endless | 1,005 of 11,966 | 7.1; 3,479 | 10.9; not counted |
| Deferred bounds, and old versions through the relay | 186 / 632 | 0 | 5.0; 1,228 | 3.2; 1.8 |
| With the new transport, and a look that passes a slow claim | 163 / 380 | 0 | 3.7 | 3.2; 2.3 |

These runs do not tell the changes of one row apart. The fewer requests are the old versions'. The first profile was led by building and dropping files' bounds, a kilobyte each.

`testing/scenarios/examples/relayed_reads.rs` has new processes read a table that is always in a transaction, in simulated time. Cells are p50 / p99 in ms, and the relays' requests for a read. One run each.

| | Latest | Latest, with puts 60 ms slower | A snapshot of two |
|---|---|---|---|
| Each relay looks at the lake log | 137 / 244; 6.4 | 129 / 274; 4.4 | 265 / 395; 11.2 |
| A holder's look passes its own claim, by a 404 and a read of the floor | 140 / 247; 7.3 | 124 / 217; 5.0 | 267 / 401; 11.7 |
| Relays ask the lake log's relay for verdicts, and catch up with a log only once | 86 / 153; 2.5 | 88 / 139; 2.1 | 146 / 223; 3.1 |

I had blamed the wait for the claim. The cause was the lake log: overlapping looks each read all its new segments, and then their receipts.
A steady table now costs its relay about one request a read at 100 reads a second, a quiet one 5, and one that must be opened 9.

Three changes have tests of their requests but no timing: excerpts in place of all the lake's names, a relay closing the distant past, and a new roster in place of an echo.
Spreading pieces over the relays and refusing reads promptly have neither.

## Counting by cause

A relay reads one log for writers and readers alike, so a second handle could not tell them apart. The cause is a task-local value that reaches the bucket, and it also lowers the request's priority.
Shared work counts for whoever began it. So a log that a reader opens is free to the next writer, and the put that closes a time for a reader is in the writers' bill.

## What is still weak

- **`overload-readers` misses its guard.** Two relays of one thread held 2,500 reads a second. At twice that, reads kept their rate and were normal after 9.6 s, but commits fell by 42% and had a p99 of 5.7 s.
  The machine was full, and the relays' threads got only half a core each, so this needs a quiet run.
- I tried turning new reads away while the threads were over 10 ms behind ("Shed new reads while a relay's threads are behind"). In one run, on a machine that was fuller still, reads fell by 44% and commits by 40%, and neither recovered. It was taken out.
- **With no relay,** a new process's read of `storm`'s table made 19 to 147 requests, and 39 at the median. The probes after a summary have had fewer copies since, which is unmeasured. A quiet table takes 11 to 16, but 49 if 28 commits follow its checkpoint.
- Of a reader's time, decoding the head was 28% and the manifest 22%. [Both have since been cut](hot-plans.md).
- A look at a table that is not held could skip the receipts, as a holder's does. That saves two gets, but a lost segment would go unnoticed for 4 s, so it was not done.

## Who may ask

A nonce now lasts for a minute, and not 15. That costs a process one get after an idle minute. A relay that could not renew the nonces says so, or its readers would take it for another lake's.
To prove a right to one table would take a secret in each table's folder, and a get for each read. A lake has no rights for single tables, so that was not built.
