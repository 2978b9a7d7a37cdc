# An imported file that was rewritten at the same length changed the past

**Open.** Only for engines, which open an imported file themselves: `test_an_engine_is_not_shown_an_imported_file_that_was_rewritten` is expected to fail.

**Showed.** An export ran again over its own files. Old versions then gave the new rows, and `verify` passed.

**Cause.** The log kept only the length and the number of rows.

**Fix.** An import records a seal: checksums of the file and of its end, and its date (`crates/data/src/seal.rs`). A read checks a small file whole. Of a long one it checks the end and the date of each reply, and after another date the whole file, so a mere copy is still read. `verify` checks every byte.

**Test.** `test_an_imported_file_may_be_touched_but_not_rewritten`.

**Cost.** An import reads each file once more, and waits a second and reads again for a long one that has only just been uploaded. A long file with a new date is read whole by every scan that opens it, until it is compacted. Files imported earlier have no seal. An engine that opens an imported file itself checks nothing. A local file's date also moves when its owner, mode or links do.
