# Opening a table in few rounds

**Problem.** The first full `corvid` run met its commit limits and missed the readers' by far. An analyst whose last read was 30 s old took
449 / 1384 ms (p50 / p99) to open and plan a table, against a limit of 400, and was slower than a brand-new process. Writers spent $8.45 a
million commits on reading logs that they only appended to. On one overloaded machine the extra gets and their hedges fed each other until
the run collapsed.

Each step below is one 60 s run on eleven machines, `s3` profile, where a get measured 26 / 85 ms.

| | latest | pinned | last month | gets a read | $ a million commits |
|---|---|---|---|---|---|
| at first (414832b) | 449 / 1384 | 432 / 1337 | 594 / 1532 | 225 | 19.47 |
| steps 1 to 4 | 309 / 899 | 307 / 883 | 439 / 1051 | 110 | 10.71 |
| step 5 | 238 / 396 | 199 / 412 | 315 / 449 | 83 | 10.54 |

1. **Ask the hint whenever the head is stale.** A warm handle guessed the log's rate from its own old head, guessed low, and walked 8, 8, 16, 32
   and 64 positions before trying the hint. The hint now carries the log's pace too, so a probe is about as wide as it needs to be.
2. **A table's log notes its own name.** Turning a name into an id meant following the lake log, which transactions keep as busy as a hot table.
   Now any old catalog gives a guess, and the table's log, which is about to be read anyway, confirms it. A separate counter of renames would take
   one get, but it is only right if it is written before the verdict, and that is more protocol.
3. **Young verdicts without the lake's state.** A part says where in the lake log its transaction began, and the verdict is in the next few segments.
4. **A writer asks its relay** for a table's name and definition, and reads no log at all.
5. **A snapshot of one table needs no cut**, and a pin is opened from a guess while its name is checked.

Hedged requests also got a budget, of 0.45 copies a request, so that a slow store sees at most half as many again.
