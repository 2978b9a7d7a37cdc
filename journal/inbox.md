# The inbox: lanes that follow the load

**Problem.** With only the bucket, 400 writers must get 300 commits a second into a log that has room for 25 positions, with a p99
under 1 s, for $20 a million. Gets are the cost: every writer reads every segment, and the sweeper probes every lane.

All figures are from `examples/waits.rs`: the shipped code in simulated time on the `s3` profile, one run each. Waits are p50 / p99 in ms.

| Design | 400 writers, 300/s | $ a million | the same in bursts | 2 writers, 10/s | 8 writers, 4/s |
|---|---|---|---|---|---|
| 128 lanes at the first lost race, a round every 3 puts, poll to the head (0c2c58b) | 403 / 646 | 20.8 | | | |
| a round every 4 puts, poll one position (da7d4df) | 426 / 955 | 18.1 | 474 / 1098 | 704 / 3059 | 361 / 939 |
| start at 16 lanes after two losses, quicker rounds when narrow, more patience (ff849f1) | 410 / 685 | 16.9 | 465 / 858 | 170 / 1013 | 201 / 666 |
| writers keep to their lanes (c0b6897) | 363 / 577 | 15.7 | 354 / 653 | 173 / 974 | 213 / 581 |

The last row leaves out the first four seconds, which the others include; they were 352 / 615.

**What went wrong on the way.**
- I tuned for the big case first, and the small ones were far worse than plain retries: two writers who collided once set up 128
  lanes and slow rounds, resigned, and collided again. Most tables are the small case. The width and the period now follow the rate.
- Longer rounds saved money and raised the p99 by half. The gap between segments had come close to the time after which a writer
  takes a sweeper for dead, and the most impatient of 400 kept taking over.
- Writers also counted the silence from before they had anything to wait for, so every burst began with a fight.
- Reading the cursors before each post cost about 90 ms, and a third of the posts still collided. A writer now tries the slot after
  its own last one while it reads, and moves lane only on a collision, so writers sort themselves into lanes of their own.
- Leaving the lake log to the sweeper, rather than having each waiting writer poll it for verdicts, saved less than I expected: 91 gets
  a commit became 79 with 200 tables and 5% transactions. Most of them go to each writer opening each table.

**Transactions with no relay.** A part stayed undecided in the hot table while its writer read of it in the log, posted to the lake's inbox,
and was swept there, and every append waited behind it. With 20 tables and 5% transactions, writers that commit in order every 1.3 s fell
behind for good in a real run. Now the table with the widest inbox gets its part last, with the tickets of the others, and its sweeper asks for
the verdict at once. The other parts then wait longer, and were aborted as overdue, so a table that is being swept gives them a third more time.

| 20 tables, 300 commits/s | appends to the hottest | transactions |
|---|---|---|
| before | 975 / 1782 | |
| the sweeper proposes | 568 / 1190 | 1157 / 3403 |
| and more patience | 531 / 1019 | 1060 / 1891 |

**Left.** That is still ten times a relay's wait, at about $49 a million commits. A lake with hot multi-table transactions wants a relay.

Writers have since stopped following the log: see [board.md](board.md).
