# A full relay closed each new connection to admit the next

**Found by** a profile of `fleet` at full size on 92 machines. The top entry of every relay's was the search for its quietest connection, with 3 to 8% of the machine. Those machines allow 20,000 descriptors, so a relay kept 15,904 connections for 45,000 handles.

**Showed.** Callers could not reach relays that had idle cores. They asked for beacons 35,000 times a second, and analysts read the lake log themselves.

**Cause.** A connection that had been answered within 10 s outranked one that had not been answered yet, so that a flood of silent ones could not push it out. With over 1,600 different callers a second, every seat had such a rank.
The lowest was then always the newest, whose first call was under way. Its caller took the hang-up for a proxy's, and posted for a minute, on more new connections that met the same end.

**Fix.** A quarter of the seats are kept for connections that await their first answer, so a full server closes the one that has been idle longest (`crates/serve/src/seats.rs`). A silent flood takes no more than that quarter from busy callers. A call on an old connection now renews its rank as it arrives.
The connections are also kept in order, so that admitting one no longer searches them all. My first version had only that, and would have made the collapse cheaper without ending it.

**Test.** `new_callers_of_a_full_and_busy_server_keep_their_seats_until_they_are_answered`, and `a_flood_that_is_never_answered_takes_only_the_seats_kept_for_new_callers`.

**Gain.** These are three alternating runs of 15 s under `ulimit -n 3000`, which leaves 1,500 seats for 4,500 handles: `fleet-tenth` with one relay, 2,000 tables, no subscribers, and 300 commits and 500 reads a second.
They had the first claim on twelve cores of a machine whose load was 150 to 240, so the counts say more than the waits.

| | `f7de62fe` | With the fix, `18ade7dd` |
|---|---|---|
| Commits unsaved, of 4,500 | 1,084, 0, 112 | None |
| Appends' p99, ms | Never, 910, never | 244, 369, 580 |
| Requests to the store a second | 25,800, 13,700, 23,600 | 6,400, 6,400, 6,200 |

**Cost.** A silent flood can now close idle connections that were answered within 10 s, while those hold over three quarters of the seats. Their callers connect again.
