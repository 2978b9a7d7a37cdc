# Undoing a drop

A dropped table's files stayed for its retention, but nothing could bring it back. The danger is a cleaner that has seen the drop, and pauses before it erases.

## Ordering an undrop against a purge

| Option | |
|---|---|
| Refuse an undrop once the retention is over, by the clock | Safety would rest on two clocks |
| A new `purge` record that names the drop's version, as in `1e6a1d0` | It does not cover a table that a pin holds, whose files go behind an ordinary fence and with no purge |
| **The undrop brings the next definition, and a purge begins with a fence** | No new record. A fence already waits for a queued definition, and is refused after one. That also stops a cleaner that slept through an undrop and a second drop |

A damaged log can take no fence, and its purge went by a listing and a clock. A cleaner that had seen the damage could have erased a table that was since mended and brought back.
That purge now begins with a verdict in the lake log, which an undrop also needs.

## Where the files come from

A checkpoint after a drop listed no files, so that a pin would not keep their bounds for years. An undrop on top of one gave an empty table.

| Option | |
|---|---|
| Revive the last version's files, as a restore does | The commit grows with the table, and it must resolve changes by key. The manifest before it is empty or not by the luck of checkpoints, so replay would need a rule to clear it |
| **Keep the list until a fence reaches the drop** | The commit is one definition. Cleanup writes the empty checkpoint just after that fence |

## Older releases

Release 0.1.0 purges with no fence, so only a table that has the feature `undrop` can come back. The lake log has no features. That release therefore keeps a table that was brought back among the dropped ones,
cannot decode its log, and would purge it as damaged once it had been idle for its retention. It does read `retention` from any naming, so an undrop's says 1,000 years. It reports such a table as corrupt, and not as too new.

## Checks

`crates/cleanup/tests/cleanup/undrop.rs` freezes each side before each of its requests. In the simulation, the three mutants were caught at these seeds, counted from the first of their kind:

| Removed | Seed | Caught by |
|---|--:|---|
| A checkpoint's files after a drop | 2 | P2, P6 |
| The purge's respect for a refused fence | 10 | P5, P6, P8 |
| The undrop's respect for a fence | 43 | P6, P8 |

Of the first 700 seeds, 696 passed. They made 2,833 undrops, 847 of them after a checkpoint, and 138 more were refused as too late. The other four passed the limit on real time, at a load of about 200 on 32 cores, and break no promise when replayed.
An earlier run was stopped after 626 seeds, of which eight had passed that limit. It and a short one with carried files showed in three seeds that the checker did not know that an undrop may refuse an alter, since both bring a definition.
