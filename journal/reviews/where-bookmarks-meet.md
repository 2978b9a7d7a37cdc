# Where the changes to the bookmark meet, lowered cuts, and the changed checks

## Found

- [A log that was rolled back](../bugs/rolled-back-under-a-relay.md) and then written exactly as far again took a stale writer's commit, in 3 tries of 8, and nobody could read it. Bookmarks of one position were ordered by their random ids. Fixed.
- [A bookmark that had waited](../bugs/bookmark-of-a-slow-writer.md) for an earlier one, or for its note, went back unnoticed. Fixed, and now covered by the witnesses.
- A join in a transaction can miss a commit from before the transaction, for its date. It did so before cuts were lowered too. It is [open](../bugs/B11-order-between-processes.md).
- An unoptimised simulation used over 1.9 MB of its thread's 2 MiB, and one seed of a mutant overflowed it. Each seed now has 8 MiB.

## Run, and held

- Writers, readers and cleaners that were frozen and killed, with a retention of 4 s and slow or failing puts of bookmarks and notes. Two minutes each in a bucket and in a folder, with and without witnesses: no error, no lost row, and every old version expired.
- Over 1,000 snapshots of eight busy tables, with transactions and with dates up to ten minutes ahead. None was stale, torn, out of order or refused.
- A lake that was restored on its volume or on a new one, moved, linked, bound at its own path or put under an overlay. None was refused. A copy at the same path without that mount point is, and the error names the note to remove.
- One bit flipped in each of 2,793 bytes of a lone replica's files. Each was mended with all its values right, or refused.

The changes to leaps of the clock, and the dropping of half a copy, were only read and their tests run.

## Changed checks

| Check | Verdict |
|---|---|
| `kept.rs`, the seeds with a store that is behind, and the lost segment | Stricter |
| The model's lowered cut | Stricter: all earlier steps remain, with the same demands |
| The mutant of pauses, which now removes notes too | Weaker: with only the store's date removed, the tests of lifetimes and vacuums all passed. One now fails |
| The mutants of the bookmark, of lowered cuts, of R9's old limit and of pauses | Caught. The two of notes and vouching need thousands of seeds, and were not run that far |
| The quiet writer's counts | Its pauses are the original ones, and its other requests exact. It allows 1 to 11 puts of the bookmark and 9 to 11 of witnesses, where 10 was demanded. `requests.rs` demands one of each for one append |
| The rig's hold on maintainers | As strict: the last calm counts only time without a hold, and a run that misses it is undecided |
| The tests that changed for witnesses | As strict. Counts grew by the witnesses' requests, and older proofs of a loss are still tested alone |
