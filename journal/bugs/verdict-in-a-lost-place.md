# A lost verdict passed for none, and a refused one for the true one

**Showed.** In [a review](../reviews/lost-places.md). The lake log [lost](D28-lost-segments.md) the segment with a saved transaction's verdict, before its tables had noted that. The bookmark and the witness were whole.
A reader took the transaction for undecided, and left it out. Then a warm process tried to abort it, claimed that place, and was refused. But the next writer of a table noted the abort that it had left there, and so that table lost its part for good.
A read of an old version could also get the commit in [such a segment](segment-in-a-lost-place.md), if its replay happened to stop just there.

**Cause.** Only a head was set against the bookmark and the witnesses. The short cut to a young verdict reads a few segments without one, and did not even check that they follow one another. A replay may stop before the segment that would not follow.

**Fix.** Both check what they have read, beside their floors (`check_stretch` in `crates/log/src/bookmark.rs`). If the short cut fails that, the lake's head is read as usual. A committer that finds no verdict skips the check, as it acts on nothing.

**Test.** In `crates/cleanup/tests/cleanup/gaps.rs`, `no_old_version_is_read_from_a_segment_in_a_lost_place`, `a_transaction_whose_verdict_is_lost_does_not_pass_for_undecided` and `no_table_notes_a_verdict_that_was_left_in_a_lost_place`.
The simulation's [aimed seeds](../simulation.md#aimed-seeds) meet all three, and the mutants are `lost-old-version-is-replaced`, `lost-verdict-passes-for-none` and `lost-verdict-is-replaced`.

**Cost.** One more get for each look for a young verdict, and as a rule up to four more if it is relied on. Three more for each run of a replay that stops short of the head, and one for each segment if they have no witnesses.
A run is now refused if the segment just after it is missing. Over 24 seeds the overloaded store took 265 commits and not 250, and the storm made 25,300 gets and not 25,400, which is all noise.

**Tried.** Two other forms were as sound, and each failed one of [the tests that pass by chance](../reviews/lost-places.md#three-tests-pass-by-chance). With a check on every look of a committer, the overloaded store took 331 commits, under its 400.
With the bookmark read beside the floors, which can take a round more, the storm made 26,112 gets, over its 26,000. This form was kept because it passed both. That does not show it to be faster.
