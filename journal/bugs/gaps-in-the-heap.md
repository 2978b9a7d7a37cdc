# An import of very long texts ended a process whose memory is limited

**Showed.** A file with 4,000 texts of 1 MB aborted a process that had 1.2 GB to spare, though each batch took 8 MB.

**Cause.** Once a large block is freed, glibc takes blocks of up to 32 MiB from its heaps. Small blocks come to lie between them, and the gaps are too short for the next batch.

**Fix.** On meeting a large row group whose rows average over 128 KiB, the reader has glibc map each block of 1 MiB or more by itself (`data/src/memory.rs`).

**Test.** `test_memory.py`: `an_import_of_very_long_text_leaves_no_gaps_in_the_heap`.

**Cost.** That setting holds for the whole process from then on, so each large block costs it a system call.
