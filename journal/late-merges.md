# A merge that began a million commits ago

**The problem.** A write is checked against every commit that it did not see. The committer holds the last few thousand, and the writer checks the rest itself. It did so by
reading the log, and a million commits are 67,000 segments. The limit is 5 s from its last file to its commit.

Figures are from `cargo run --release -p ledgerline-log --example late_merge`, one run each. The merge has a million keys. The million commits before it are 15 to a segment, with a compaction
in every twentieth, and the files are only metadata. Streams go on at 300 commits/s through a relay. Waiting is simulated on the `s3` profile with the processor free, so the real time that the
simulation took meanwhile is given too, on a busy machine. The sum of the two is an upper bound.

| Missed commits | Reading the log | Traces | Traces and a sieve (5f01eeb) |
|---|---|---|---|
| Appends and compactions | 0.18 s + 0.07 s, 76 GETs | 0.16 s + 0.03 s, 76 GETs | |
| A tenth are upserts of 100 keys | 37.6 s + 16.6 s, 69,658 GETs | 0.86 s + 4.8 s, 2,398 GETs | 0.86 s + 0.55 s |
| The same, and the merge is serializable | 37.6 s + 12.1 s | 0.86 s + 5.2 s | 0.86 s + 0.50 s |
| A tenth are upserts of 1,000 keys | 37.6 s + 36.0 s | 0.93 s + 28.0 s | 0.93 s + 2.3 s |
| All are upserts of 100 keys | | | 0.95 s + 3.0 s |

The streams' p99 was 105 to 121 ms before the merge, and 103 to 109 ms during it. The first line was always cheap, as the table's state names its last change of rows.

**Traces.** Each checkpoint writes one more object, with what a conflict check needs of the commits since its parent that were not plain appends. The check is the same function
on the same sets, so it stays exact. A trace has its root's stamp, and cleanup takes it with the root without knowing what it is. A missing one sends the writer back to the log.

**Finding them.** A chain through every root would be 2,100 reads one after another. Instead a root lists the traces since the last checkpoint whose number is a multiple of 64. Those
roots are the ones that the index keeps, so 33 of them are fetched side by side. Merging traces into larger ones would save GETs, but rewrite every key several times for a reader who seldom comes.
It was not built: the GETs were no longer what took the time.

**The wrong guess** was that requests were the whole cost. With traces, searching a million sorted hashes for each of ten million others took five times as long as the waiting. A bit for each of
32 million ranges of hashes now answers for most keys with one read of memory.

**Serializable writes** also conflict with appends. Listing those would make traces as large as the log, so a root keeps one set of bounds over all the appends of its stretch. If the write's reads
cannot meet them, the traces suffice.

## What is still slow
- When they may meet, those 64 checkpoints are read from the log. A serializable merge whose reads lie between appends, but match none, is as slow as before.
- The work is in proportion to the keys missed. A hundred million take 2 to 3 s of processor, and ten times that would miss the limit.
- An upsert of over 2,048 keys keeps them in a file of its own, which costs a GET each.

`changes` and `history` do not use traces, and are as they were.
