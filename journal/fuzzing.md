# Fuzzing behind the checksum

Every metadata object has a checksum, so random bytes test only the checksum. The fuzzer takes real objects from the
golden lake, edits a value and repairs the checksum. It then reads every version, verifies, writes, checkpoints and
vacuums, and counts a panic in any task as a failure.

| Search | Cases | Found |
|---|---|---|
| Replay of mutated segments and roots, with no I/O | 60,000 | nothing |
| Whole lake, any value as likely as any other | over 3,000 | a row id that overflowed in the Parquet reader |
| Whole lake, a field's name drawn first | 3,300 | nothing |
| Each numeric field set to three extremes in turn | all | overflows in history, in the log's range of commits, in verify and in vacuum |
| Cut or flipped, checksum left wrong | 600 | nothing: the object was named, or the answer was unchanged |

The wrong guess was that drawing by name would reach the rare fields well enough. It did not: the plain sweep, which
needs no luck, failed within five seconds on code that had just passed 1,500 such cases. Both stay in `make test`.
All the finds were arithmetic, which panics in a debug build and wraps in an optimised one.

The first golden lake was too small to be a corpus: its manifests all fitted in their roots, so it held no piece at all.
It is now written with tiny manifest shapes.

Weak spots: an edit that changes a frame's length inside a manifest piece shifts the offsets and is caught by the
checksum instead; nothing is guided by coverage.

Inbox posts and relays' calls carry the same requests. `golden/requests.rs` makes those from the golden lake's records, edits them in the same ways, and hands them to a committer or a coordinator.
It also writes beside boards whose numbers are at their extremes. Neither found anything.
