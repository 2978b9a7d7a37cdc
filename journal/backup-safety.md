# Making backups safe from clones, pauses and damage

A copier could overwrite another lake's backup, erase by a stale catalog, and copy damage. These options were weighed by reasoning, and only the chosen ones were built.

## Telling a lake from its clone

| Option | Verdict |
|---|---|
| A record of identity in the lake log | Older releases would take the new record for damage |
| Always demand an unbroken chain of segments | Any backup that is older than a retention could not be continued |
| The id of the round that ended a backup | Chosen. Every clone that `backup` has made already has one, and older releases pass over the new fields of a round |

A clone that another tool makes has no such id. Its address differs, and then the chain of segments is demanded.

## Telling a lake from its own rollback

An older copy that is put back has the same identity and address. Once cleanup has trimmed past the backup's end, only what cleanup leaves can show the fork.

| Option | Verdict |
|---|---|
| Compare the two states | Kept as a second check, since it needs nothing new. But a state forgets requests after one grace, and a floor comes only after one retention |
| Keep the id of every trimmed segment | Exact, but a log would grow by 8 bytes a segment for ever |
| A list of committers in the state | It would weigh on every checkpoint and summary, and older releases would drop it |
| Up to 128 samples in each floor | Chosen. Floors are never deleted, and older releases pass over the field. It is exact up to 128 segments a trim. Past that it rests on a rollback bringing a new process and a pause, and on a clock that was not set back |
| In a backup, the samples of all the floors that it passes, in an object beside its own floor | Chosen, without measurements. In the floor itself, every reader would fetch 3 kB for each of them. Thinned to 128, they could lose the fork |

## Fencing a paused copier

A bucket has no conditional delete, so a look at the rounds just before a delete fences nothing: the pause may come between the two.
Instead the copier deletes only what is garbage in every future of its saved round. That takes only the order of its reads: a table must be seen gone before the cut that does not know it.

## Damage

Reading the whole backup in each run would find all damage, but a run would cost as much as the first. So objects are checked in memory on their way, and a round says that all before it were.
A backup without that mark is verified once. A damaged file within a segment is mended at its own key, since the original may have trimmed that segment, or damaged another file in it.

The backup's own bucket can lose objects too, so each run also checks that. A replay of every log was built first. At 100 requests a second, no run on a log of 1,000 segments then ended within 20 seconds, and the cost grew with history.
So a long log is replayed for a stretch from a random checkpoint, and the files of its latest version and its pins are looked for.

## Files outside the lake

Copies would need every reader, engine and cleaner to look for an imported file in a second place, and an adopted file's seal is its date, which a copy lacks. The copier refuses instead, until it is told to leave them.
