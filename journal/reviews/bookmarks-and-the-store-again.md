# A second look at the bookmark, the notes of a folder, and the store

This follows [the first](bookmarks-and-volumes.md), whose two tests of a held-up writer do fail without their fix.

## Found

- [An old copy under a mount point stood in for its volume](../bugs/copy-under-a-volume.md), and took commits that then vanished. Fixed.
- [A bookmark that landed late hid a loss](../bugs/bookmark-of-a-slow-writer.md). Fixed where its writer sees that it was held up. The rest was [fixed later](../bugs/bookmark-put-back.md).
- [A short write](../bugs/short-write-called-rot.md) and [half a copy](../bugs/half-a-copy-kept-its-space.md) in the store. Fixed.

## Run, and held

- 400 races of three new writers, with the last segment then deleted. Every loss was noticed.
- `EIO` injected into the system call `fsync`, at seven places before a claim and in the log's own folder. No such commit was called saved, and other processes refused until the note was removed. After one from a draft's sync, a link or a rename, the commit was saved once.
- Tables damaged after their drop: with a raised or lowered retention, pinned, under a name that was used again, with only the last segment lost, and in a dry run. None was purged early.
- Twenty copies of a folder under a writer. All could be read.
- Empty objects, empty parts, streams of unknown length, folder markers and deletes with three kinds of digest, from boto3, the aws command and pyarrow. None was refused. `scripts/check-store-clients` has DuckDB too, and its checks pass.

## Only read

- Sightings of engines' uploads, the seal as a proof of reach, two mounts of one folder, the store's `Date`, and the error for a file that was swept.
- The reasons why the rest of D6, D23 and the failed sync cannot be fixed. They hold.

## Changed tests

- The store's expected failure for a disk with no room for a merge had been replaced by a test of another case, though it still fails. It is back, and [H19](../bugs/H19-deletes-on-a-full-disk.md) is open that far.
- The quiet writer's test has its pauses of 50 ms again, and its other counts are exact.
- The counts in `requests.rs`, `order.rs` and `overload.rs` grew by just the bookmark's requests. `vacuum.rs` and `gaps.rs` lost nothing, and `verify.rs` and the founders' tests are stricter.
- The test of imports beside a lake now forges a commit. Its forerunner imported a file that the writer could read, which lends the writer nothing.
