# An imported file that was rewritten at the same length changed the past

**Cannot be fixed here.** Only for an engine, if the file is rewritten after its load.
`test_an_engine_reads_an_imported_file_that_was_rewritten_since_its_load` names the wrong rows.

**Showed.** An export ran again over its own files. Old versions then gave the new rows, and `verify` passed.

**Cause.** The log kept only the length and the number of rows.

**Fix.** An import records a seal: checksums of the file and of its end, and its date (`crates/data/src/seal.rs`). A read checks a small file whole. Of a long one it checks the end and the date of each reply, and after another date the whole file, so a mere copy is still read. It also checks [each part that it uses](damaged-long-import.md). `verify` checks every byte.
Engines open such files themselves, so each load checks their seals, and fails at one that has changed (`crates/iceberg/src/mirror/imports.rs`). At first it checked 256 in turn, and so gave the new rows of any other.

**Test.** `test_an_imported_file_may_be_touched_but_not_rewritten`, `test_an_engine_is_not_shown_an_imported_file_that_was_rewritten`, `test_a_load_checks_every_imported_file_and_passes_one_that_was_only_touched`.

**Cost.** An import reads each file once more, and waits a second and reads again for a long one that has only just been uploaded. A long file with a new date is read whole by every scan that opens it, until it is compacted. Files imported earlier have no seal. A load makes a get of one byte for each imported file, 64 at once, and reads a small or a redated file whole the first time. At 25 ms a get, that would be 4 s for 10,000 files. A local file's date also moves when its owner, mode or links do.

**Tried.** An engine's read goes from it to the bucket, and a manifest has no place for a checksum or an object's version. So only a copy of ours would close the rest. We had the catalog copy an import of 317 MB, as it does for other forms:
its first load took 2.8 s in place of 0.2. At that rate an imported terabyte could not be loaded for over two hours, and would be stored twice, which is what an import is there to spare.
