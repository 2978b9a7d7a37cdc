# A small object could inflate to gigabytes

**Found by** a list of what the documents admitted, made by a model.

**Showed.** Some tens of kilobytes unpacked to 1 GiB in any reader, and each chunk of a list within them to 1 GiB more.

**Cause.** The limit was for each frame, and took no account of its length.

**Fix.** An object has one allowance for all its frames, in proportion to its length (`format/src/inflation.rs`). A body is measured before it gets any memory. Writers pad what packs too well, in a way that earlier releases read.

**Test.** `a_small_object_that_would_fill_memory_is_refused` and `what_packs_very_well_is_padded_so_that_it_can_be_read`.

**Cost.** A tiny object may still unpack to 1 GiB, since earlier releases did not pad. One of theirs is refused only if its chunks pack better than 512 to 1 and exceed that together.

**Tried.** A reserve of 320 MiB, in which each value counted for 32 bytes more. An independent test, run by a model, had `7a2b1bb6` append 1,100 partitions of 1,000 constant columns, and that sound table was taken for damaged.

**Left.** Parquet pages have no such limit, and an object within its allowance may take tens of times more once decoded.
