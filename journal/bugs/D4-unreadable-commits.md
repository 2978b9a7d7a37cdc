# A commit is saved that nobody can read

**Showed.** After an upsert of over 67 million keys, a property of a gigabyte, or columns added 600 structs deep, every read of the table raised `CorruptError`.

**Cause.** `encode` wrote frames that `decode` refuses: bodies that unpack to over 1 GiB, or nest over 1,024 deep. A key set was one frame, in its file and again in the manifest. `add_column` counted depth from the new field.

**Fix.** A body too long to unpack is stored unpacked, so no segment, root or write set is unreadable for its length, however many requests add up to it.
Every write passes `check_limits` before it is sent: 256 MiB, fields 32 deep, filters 128 deep. Committers refuse what is too deep as well.
Key sets are stored in files of 2^20 keys, and listed in manifest pieces of about as many.

**Test.** `python/tests/test_limits.py`, `crates/manifest/tests/large_sets.rs`, and in `crates/format` one test of the codec and one of the rules. By hand, an upsert of 68 million keys was saved, resolved and read back at both versions, in 7.3 GB.

**Cost.** The format gains `files` for a set, and unresolved changes in parts. Each write is serialised once more, to be measured. A huge upsert still holds all its keys in memory, and so does a reader until it is resolved.
