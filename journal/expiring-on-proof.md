# Expiring only on proof, and reporting only what is known

Five small bugs had one cause. Where the product lacked proof, it went by the likelier answer and did not say so.

## Two right clocks can differ

**Problem.** The simulation's seed 72092780684360845 expired a version 2.08 s early. Each process knows the time to within 2 s, so a committer that is behind and a cleaner that is ahead can be 4 s apart with neither of them wrong. Uploads already had those 4 s. Versions, pins and damaged tables did not, and the simulation's checker excused 2 s.

| Option | Outcome |
|---|---|
| Take 4 s off the cleaner's time | Not built. It is one line, but the way to erase at once is to shorten the retention and vacuum, and that vacuum would then do nothing and report success. 26 of our own tests set a lifetime of a few seconds |
| Have every vacuum wait 4 s before its fence | Not built. A busy table always has a version in that window, so each of a maintainer's visits would hold its place for 4 s |
| Leave those versions to the next run, but wait if the retention is under a minute | Chosen |

Pins and damaged tables end rarely, so whoever finds one just past its end always waits. A reader's refusal of a lapsed pin is then true by the time that it is given.
A retention of zero needs no clock: the cleaner has seen the next commit. A folder's processes share one clock, so its tolerance is zero.

**Cost.** Under a retention of less than a minute, a vacuum of a busy table on a bucket takes up to 4 s longer, and looks for the due version twice.

**Wrong guess.** The first test ran on the lake in memory, which counts as having one clock, and so it failed with the fix in place.

## A folder with no note of its machine

**Problem.** A folder's second witness is a note of when its machine started. With no note, the first writer believed its wall clock and wrote one. That is right for a new lake. For a lake that was copied out of a bucket, or whose note was damaged, one fast clock could expire all its pins and history.

**Rule.** No note counts as a restart: all the time since the lake log was last written to is in doubt. If that segment cannot be read, all time is. The maker of a new lake writes the note before the first segment, so whoever finds a segment reads the note once more before it doubts.
To doubt all time in every case would be simpler, but a copy that is used within minutes would then need `--trust-clock` too.

A backup into a folder writes its note before it has any segment. So the copier also hands on whatever is in doubt of its clock by the original's witnesses.

## What a report may say

- **A maintainer that may not write** told the relays so, by a call that needed no pass. Any reader could make that call, and no check can tell the two apart, since they have the same rights. The call is gone. The maintainer's own `/health` and metrics name the cause. The lake's status calls it missing or dead, and names its credentials as a possible cause.
- **The console** examines a quiet table every ten minutes, and said only that the lake was well. To examine 100,000 tables every five seconds would cost more than the lake's commits. It now says when each table was examined, and how old the oldest finding is.
- **`dropped()`** left out a table whose log was damaged or lost, so it seemed to be purged. It now lists it with its `damage`, and with the times that the lake log has for it.

## Where it meets other features

Subscribers' holds and the purge of a dropped table go through the same search for the due version. Engines and connectors read pins through the same two calls as Python does. A read-only caller waits as any other does, and writes no note. No commit and no read of a version makes another request.

**Tests.** `clocks_that_err_both_ways_within_their_tolerance_end_nothing_early`, `test_a_fast_clock_ends_nothing_in_a_lake_that_has_no_note_of_its_machine`, `test_it_is_listed_as_damaged` and `test_a_maintainer_with_read_only_credentials_says_so_itself_and_no_reader_can`. The simulation no longer excuses a version that expires early by any amount.
