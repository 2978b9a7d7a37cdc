# If the whole store's clock is some minutes wrong, commits are misdated

**Versions no longer expire early** when it is behind: see [D14](../bugs/D14-lifetimes-end-early.md), and `a_store_that_was_behind_shortens_no_retention`.
A misdated commit still follows all that its writer had seen ([B11](../bugs/B11-order-between-processes.md)), and a read at the present that would miss one is refused ([A42](../bugs/A42-present-misses-commits.md)).

**Commits are still dated by that store,** so a read at an older time within its error holds too little or too much.

**No fix is possible.** Take a new process whose clock says 12:00 while every reply of the store says 12:10, on a lake that has been quiet for an hour. Either it is 12:00 and the store is ahead, or it is 12:10 and the machine is slow.
Each is one wrong clock, and they demand dates ten minutes apart. Nothing that was written earlier can decide, since it only shows that the time is past 11:10. Nor can the date be mended later: it has been read, and a past time must not change.
Refusing would stop every client whose clock is a minute off, which is the far commoner fault. [The options](../clocks.md) were weighed there.

**Refusing the read instead** was worked out on paper, and not built. A segment has a second, later time when its committer's wall clock was ahead of the store's, so a read at a time between the two could be refused. Three things stand in the way.

- A commit's mark does not have that time, and nor does a checkpoint or a relay's answer. Either each read by time would fetch segments, or a table's state would have to list the spans in doubt, which is a change of the format. A store that is ahead needs an earlier time too, which segments lack.
- A client whose clock is fast leaves the very same bytes, and its dates are right. If it writes every few seconds, every time in that period would be refused for good.
- Only a third witness tells the two apart, such as another process that agreed with the store within the span. A table with one writer has none.
