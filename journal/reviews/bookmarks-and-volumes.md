# Attacks on the bookmark, the notes of a folder, and the store's changed tests

No sound lake was made to look corrupt, and no saved commit was called unsaved.

## Run, and held

- Puts of the bookmark that get 400, 403, 404, 429 or 503, hang, or lose their connection. No commit failed or waited. `close` took up to 2.7 s.
- The same for its gets. Reads fail as they do for any object out of reach, and a commit that was sent is "unknown".
- A claim into a lost position is "unknown", its segment is not read, and the table goes on once the lost one is put back. A table whose last segment is lost can be dropped.
- The bookmark is current after `close`, a plain exit of Python, and a command.
- Seven processes that write, read, compact, rename, drop, verify and vacuum with no retention, frozen in turn for up to 4 s, in a folder and in a bucket: 1,482 commits, none lost or doubled, and no error.
- A lake in a bucket emptied and begun again 40 times, with no `close`.
- Small and large imports from beside a lake in its bucket, by default and through new handles: scans, SQL, deletes, changes, restore and `verify`.
- boto3, the aws command, pyarrow and DuckDB against the store, now that a put needs a length.

## Found

- [A writer that had been held up hid a loss](../bugs/bookmark-of-a-slow-writer.md), in two ways. Fixed.
- A bookmark that lands late still could: see [the second look](bookmarks-and-the-store-again.md).
- [A private `/tmp` was taken for a volume](../bugs/private-tmp-taken-for-a-volume.md). Fixed.

## Only read

- A zombie's bookmark lies under a floor, so no reader heeds it. In a folder a segment is synced before its bookmark is written.
- A copy of a live lake, or a restore that keeps newer files, may have a bookmark ahead of its log. That is refused, and the error says what to delete.
- The purge of a table that was damaged after its drop, the note of a failed sync, and two mounts of one folder.
- An engine's upload goes at the first full sweep that comes its retention, its grace and four days after it, which is the bound on erasure.
- The simulation loses no segments, so no mutant of the bookmark could be caught there. `crates/cleanup/tests/cleanup/gaps.rs` stands in.

## Changed tests

- The count of a quiet writer's requests had been given longer pauses, and room for puts that are no bookmarks. It has its old pauses and its old counts again, with the bookmark's counted apart.
- The test of which mount points keep a lake waiting had been lost in a move, and is back.
- The other counts differ by just the bookmark's requests. The tests of gaps, `verify`, imports and the store's founders are as strict as they were.
- `puts_stop_while_there_is_room_to_free_values_that_lie_among_their_keys` shows that the store's own puts leave room for a merge. Its forerunner began with a disk that had no such room, as another program can still leave it. Small objects then free nothing until some room is made.
