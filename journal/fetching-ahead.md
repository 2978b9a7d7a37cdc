# How far a scan fetches ahead

A reader fetched two row groups ahead for each thread, and one of over 8 MiB only in its turn. On a few cores, a cold scan spent most of its time waiting for the bucket.

A fixed, larger depth would make a caller who wants only the first rows pay for hundreds of MB, and would multiply by the scans that run at once. So there are two rules:

- The depth starts as before, and doubles whenever the reader has had to wait, once it has given its first few row groups.
- Whatever is beyond the old depth, or over 8 MiB, is charged to one budget for the process: 32 MiB for each thread, and at most 256 MiB. A row group counts for at least 2 MiB, which bounds the requests. A reader that finds the budget spent goes on at the old depth, so none waits for another.

Only scans and queries do this, and not a query's scan that has a limit. Compaction and the other readers plan their own memory.

In simulated time with the `s3` latencies, a reader with two threads took 1.74 s for 200 short row groups, and now takes 0.39 s. That is one seed, and decoding costs no time there. The test is in `crates/data/tests/files/large.rs`.
A whole scan of three million rows made 93 requests against 92, for the same bytes. It was not timed on a quiet machine or beside the peers.
