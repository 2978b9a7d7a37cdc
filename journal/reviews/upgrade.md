# The upgrade, beside the real builds of three releases

A model that wrote none of [the upgrade](../upgrade.md) attacked it with the real builds of 0.1.0, 0.2.0 and 0.3.0, on a mock of S3 that can hold up any request. It found no lost data and no wrong answer.

| Attack | Result |
|---|---|
| An old insert, transaction, drop, unpin or vacuum of each release is paused across the upgrade, at each write and listing and just after each write. Of 0.3.0, also a create, an undrop, a compaction and a repair | What was reported as saved was whole, and no refused insert or transaction was saved. A table that was brought back meanwhile outlived the vacuum |
| The upgrade is killed at each of its first 20 writes, and the old release then inserts and vacuums | Rows, pins and places read whole before and after a second upgrade, but for the purge below |
| An old copier is paused while its lake is upgraded, or while its backup is taken over and written to | The backup was whole, at the old round or the new |
| Old readers and subscribers stay open, directly and through their relay, while this release writes and vacuums | Every read was refused, and none was stale |
| 32 threads append through an old relay with no pause | With each release, the table had exactly the rows that were saved or resolved as saved. The upgrade took 13 to 26 s, or ran out of its 60 s, as it did in three runs of six |
| An old lake or backup has lost or damaged a last segment, a floor, a root, a hint, a bookmark or a round: 50 cases | `upgrade` and `repair`, in turn, mended all that the `repair` of 0.3.0 mends. So they did for a lost segment of a half-upgraded lake |
| Connect tolerates all errors, on a lake that is not upgraded | The task fails and names the command. After the upgrade the record is saved once (`OlderLakeTest`) |

## Mended

- An upgrade that a busy relay held up said only "no committer answered in time; try again". A steady committer holds each next position, so the error now says to stop the older processes.
- This release's backup of an older lake is whole, but 0.2.0 and 0.3.0 cannot read it, so it is no way back. Only its second run said that it takes one round. Now the first warns of both.

## Left as it is

- **An unpin that the upgrade cuts short** leaves its name listed, as any stopped unpin does. A read of it fails once its files have gone.
- **A purge by 0.2.0** loses the place that a subscriber kept in that table, and both releases say so. An upgrade that comes before the purge keeps the place.
- **An empty place.** If an older release creates the first table while a handle of this one is open there, that handle's first `create_table` ends in an unknown outcome and creates nothing. The older vacuum then refuses the log that was begun, until the lake is upgraded. To prevent that would take a record in every new lake.
- **`repair` writes a damaged last round again** before any upgrade, since an upgrade must read that round. That shuts 0.2.0 and 0.3.0 out.
- **The store's code for peers of 0.1.0** stays. The handshake still admits such a peer to a store that an earlier release founded, and that code keeps commands from it which it would take for damage.
- **The relay's `has_permits`, `has_watchwords` and `OBEYS`** are dead, since calls of version 1 are refused unread. Without them the relay's own tests passed, but three seeded scenarios failed that passed with them on a later commit. Calls get shorter, which may shift those runs. The cause was not found, so they stay.
- **An undrop still removes the places that have left its table.** Older releases needed that, but such places also count against the limit on offsets.

## The changed tests

| Test | As strict? |
|---|---|
| Both `first_release` suites, `old_committers.rs`, and the cases of `compatible-with` | They tested code that is gone. `tables/upgrade.rs` and `scripts/check-releases` test the shutting out, and `stale_writers.rs` the premises |
| `a_root_tells_of_an_undrop_without_the_word` | **No.** It was the only test of a decoder that stays. `an_undrop_is_read_as_the_first_format_stored_it` replaces it |
| The relay's refusal of older calls | **No.** Its calls had been raised to version 2, which no older release sends. They are of version 1 again |
| The golden lakes | Stricter: they are read before the upgrade and after. One now trusts the clock, as any lake must that is copied into a folder |
| The connectors' golden lakes | They are upgraded first, since a job that resumes must write |
| `redo.rs`, the simulation's tables and three mutants | Yes. `carry-files=false` stands in for `compatible-with`, and each mutant still removes its one rule |
| The kit's older release | It is this code with other versions in its frames, so it cannot show a fault of the real ones. Only `scripts/check-releases` can, and CI does not run that |
