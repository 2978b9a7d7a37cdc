# Two lost segments passed for the end of the log, and vacuum deleted the later commits' files

**Open.** Only in part: cleanup and `verify` notice any gap, but two cases of readers and writers remain, under Cost. `python/tests/test_lost_segments.py` has them as expected failures.

**Showed.** With two adjacent segments gone, a reader got an old version as the latest. Vacuum wrote its fence into the gap and took all later files for orphans, so putting the segments back no longer helped.

**Cause.** A reader looked one position past a 404, `verify` seven, and cleanup no further than a reader.

**Fix.** A process that opens a log reads every position up to where the next checkpoint would have moved the hint, and must reach the record of the hint's checkpoint (`crates/log/src/read/end.rs`). Cleanup and `verify` also list the log, so for them a gap of any length shows (`crates/cleanup/src/end.rs`). Cleanup does so before it writes anything.

**Test.** `crates/cleanup/tests/gaps.rs`, `test_a_recent_handle_on_a_folder_notices_a_gap`.

**Cost.** The first read of a log that is not being written just then, and any after a minute without one, takes up to 43 more gets, in one more round. Each vacuum of a log takes as many, and from 1 to 17 listings. Readers still never list, so a reader misses a gap that runs more than 44 positions past the last checkpoint if the hint is lost too. In a bucket, a process that has read the log within the minute goes by the hint and one more position, and within two seconds by neither. A committer that has been idle for a minute reads before it claims; a warmer one may still win a position that was both written and lost in that time. In a folder the span is 25 ms, and any read or commit after such a pause opens up to 45 more files. Nothing can show the loss of the very last segments, if no hint tells of them.

**Tried.** The folder's rule would give nearly every commit to a bucket one more round and 45 gets, and would still leave the time between the look and the put. A put-if-absent cannot tell a position that was lost from one that was never written.
