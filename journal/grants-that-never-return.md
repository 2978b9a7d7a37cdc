# Grants that never return

An independent test, run by a model, brought a revoked grant back in six ways: by a repair, a paused catalog, a restored backup, a lake with no marker, an undrop and a late put.
All were mended with no change of the format, so that 0.4.0 and this release can share a lake. Each has its page in [bugs/](bugs/README.md). Three had a real choice.

## A repair

| Option | Why not |
|---|---|
| Suspend the grants in the segment that makes the log readable | A reader may begin at a checkpoint after a gap's fillers, so the record must come last. It would also have protected catalogs of 0.4.0, which the chosen way does not |
| Write the marker again first, which changes the site | Backups know their lake by that date |
| Read the plan beside the head | The two reads can straddle the plan's whole life, or its start |
| **Read the plan after the head** | Chosen. It costs a round trip whenever a request cannot use the lease |

The first guess was that reading the plan second is enough. It is not: the head may be from before the suspension, and the plan be gone by the time it is read.
So the plan outlasts the suspension by a lease, and a server that took longer than that reads the head again. The marker is read in the same round, and for the same reason it comes after the head.

## A late grant

The log refuses a grant if any revocation has taken effect since its maker's head. A revocation that finds nothing has no effect.
An empty record would take the late put's position, but a relay that still holds the request would decide it again at the next. A new rule in the log would have been a new format.
A record's grants are applied before its revocations, so one that has the same grant in both lists moves the mark and changes nothing else.

## A creator's grant

One record for the create and its grant is the clean answer, and a new format. Tying the grant to the create's position would fail it after any drop of any granted table, which is all the time in a busy namespace.
So it is judged by the history of grants, which the state has. A catalog that dies between the two records still leaves the table without its grant.
