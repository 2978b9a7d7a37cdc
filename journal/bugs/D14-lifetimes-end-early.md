# Retention, grace and pins ended early after a pause or under a slow store

**Showed.** A writer was paused with its segment in hand, and the version that it replaced expired as the commit landed. A paused drop could be purged at once. A store ten minutes behind, or a machine suspended that long, ended five minutes of retention, grace or a pin at once.

**Cause.** Each lifetime ran from one date, taken before the thing was sent. A suspended machine heard of the time only from new objects, and a quiet table has none.

**Fix.** R13: retention runs from the latest of a segment's date, its committer's disbelieved clock and the store's date of the object. Any later segment vouches for an earlier one, so a date a year ahead holds nothing up. A committer whose segment lands over 2 s late notes when, under `late/`, so a node that is behind cannot hide the pause.
It may die first. So it writes its position's [witness](D28-lost-segments.md) only after any note, and cleanup believes a segment's own date only if it has one. Without one, retention runs from the next segment.
At first the bookmark vouched. But one that was held up could land on top of a later one, and then left garbage in `writers_pinners_and_cleaners_race_and_freeze_at_random`.
In a folder a segment is dated by its link and not its draft. Every reply's `Date` can now dispute the clock; an upload whose name proves stale is written again, and a pin that was held up is made again.

**Test.** `crates/cleanup/tests/cleanup/lifetimes.rs` and `python/tests/test_clocks.py`. The simulation now judges retention by the true time of landing, and has a whole store that is minutes behind. It excuses no pause of over 2 s, whoever dies. The mutants are `behind-r13-pause-counts`, `behind-r13-late-note-is-ignored` and `behind-r13-no-witness-is-needed`. One that ignored the committer's own clock was not caught in 15 minutes of seeds, and is not kept: only `a_store_that_was_behind_shortens_no_retention` guards that clause. Likewise only `nor_does_a_committer_whose_clock_stood_still_through_it` guards the store's date.

**Cost.** A vacuum that expires versions reads about 40 more segments. Segments and named pins gain an optional field. A copy of a lake has new dates, so its history stays for one more retention. A late segment costs one more put, which only `close` waits for. A vacuum that expires versions looks for one more segment, one witness and one note, and a full sweep lists the notes.
If a quiet table's last commit has no witness, as in a lake from before there were any, the version before it stays until a retention after the next write or vacuum. A late segment whose note cannot be saved gets no witness.

**Tried.** A prompt segment on a right node, and a paused one on a slow node whose committer died, are the same bytes with the same date. So cleanup was made to trust no segment's own date, and to go only by a later segment, which is dated after its parent has landed.
The open case then passed. But no table's last commit let the version before it expire until a retention after the *next* write or vacuum, and dry runs never foretold it. 8 of the 31 tests of vacuums and lifetimes failed. That makes erasure late on every quiet table, and it was not kept.
