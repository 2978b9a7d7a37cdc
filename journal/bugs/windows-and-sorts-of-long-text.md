# Windows and sorts failed on over 2 GiB of text

**Found by** an independent test of ordinary input, run by a model.

**Showed.** An offset overflow.

**Cause.** A window over whole partitions makes one batch of all its rows. Other steps gather 8,192, and texts that compress well were not seen to be long.

**Fix.** Such a window holds the texts that it passes on with offsets of 64 bits. A statement that overflows before its first row starts again, with batches a 32nd as long.

**Test.** `test_a_window_or_a_sort_passes_on_over_2_gib_of_text`.

**Cost.** One more copy of such a window's texts. A statement may run four times.

**Left.** A statement that overflows after its first row still fails. So does such a window if it computes with that text, or if the statement has a window with a `FILTER`.
