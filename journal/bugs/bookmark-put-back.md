# A bookmark that was put back hid the loss of a log's last segments

**Showed.** A put of [the bookmark](D28-lost-segments.md) landed after its writer had given it up, or was overtaken by a rival's in under a second. The rival's segment was then lost. Readers got the old version, and a writer was told "saved" in its place.

**Cause.** The bookmark is overwritten, and a put may land at any time.

**Fix.** Each position has a *witness*, under a key that only its winner writes, so nothing can put it back. Every claim reads that of its position, and a read of the head those of the last position and the next (`crates/log/src/bookmark.rs`). Cleanup trims them with their segments.
The witness now also vouches for [its segment's date](D14-lifetimes-end-early.md). So a segment no longer says whether its parent had a bookmark, and a slow committer no longer notes and bookmarks the segments of others.
The bookmark stays: it covers for a writer that died before its witness, and shows a log that was rolled back.

**Test.** `nor_does_one_that_lands_after_its_writer_has_given_it_up`, `nor_one_that_is_overtaken_in_under_a_second`, `the_witnesses_stop_everyone_however_far_the_bookmark_was_put_back`, `witnesses_are_trimmed_with_their_segments`, `test_and_one_whose_bookmark_was_put_back`, the mutants `witness-is-not-read` and `witness-bars-no-claim`.

**Cost.** A put for each segment and a get for each claim: $5.40 more for a million segments at S3's prices, and twice as many objects in a log. One get for each read of a head, or two if the bookmark of a quiet log is behind. Each trim lists and deletes the witnesses.
No more rounds, but for one when a committer reads a log that has been quiet for 2 s, or lies in a folder. In a folder a commit waits for the put, beside the bookmark's.
A store with room for 1,500 requests a second took 334 commits in ten seconds and not 401, in the mean of eight seeds. Those ranged from 123 to 551, and from 164 to 676 without witnesses: `a_store_with_too_little_room_slows_the_writers_and_does_not_stop_them` demands 400 of one seed, which half of the others missed before too.
A storm of 200 new processes makes about 25,500 gets and not 24,900, in the mean of six seeds. Its test allows 26,000 on one seed, which three of the others now exceed, and one did before.
To go on after a loss, or with a copy of a live lake whose witnesses are newer than its log, `ends/` must be deleted as well as `end`.

**Tried.** With that extra round in a busy log too, the same test's store took 159 commits and not 551. So there a committer goes by the witness beside its claim. One that is refused by it puts the bookmark forward, so that nobody builds on the segment that it has left. That left a moment in which others took that segment, which is [now closed](segment-in-a-lost-place.md).
A get after every put was not built: it cannot see a put that lands after its writer has gone. Nor was a conditional put, which the bucket need not have.
