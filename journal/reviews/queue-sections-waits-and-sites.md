# The indexed queue, long reports, sleeping calls and a copy's relays

An independent test of four fixes at `ac77e4d5`, run by a model that wrote none of them. It used the unchanged programs, as separate processes, on a store of one node. The first two fixes held. The other two broke in four ways, each beside a control that passed.

## Broke

- **A call at the program's end fails.** Since [waiting calls sleep](../bugs/a-waiting-call-kept-a-processor-busy.md), each call imports `threading` to find the main thread, and Python refuses imports while it shuts down. A buffer that appends in `__del__` saved its row in 0.4.0. It now saves nothing, and the process exits with 0.
- **Under gevent, no signal interrupts a call.** The main thread's `ident` is then a greenlet's, so that thread is taken for another. Ctrl-C in a `poll` of 12 s took 11.1 s, against 0.3 in 0.4.0.
- **A marker that is put again or lost shuts new processes out of the relays.** A running relay never looks again at [the date that it lists](../bugs/a-copy-committed-to-its-original.md), so they take it for another lake's. Commits go round it, those with `via="relay"` fail, and `status` says that the lake is well. It ends when any relay starts.
- **A process that lives through a move of its endpoint still commits to the original.** It keeps its lake's date for good, and the copied roster has the same one. A writer whose proxy was pointed at a copy got a version that only the original had. A handle that was opened afterwards wrote to the copy.

A caller that is denied the marker waits 4 s in its first call, and with `via="relay"` is told only that no committer answered. While that one key answers 503, a new writer's commit fails, though the bucket would take it.

## Held

- **[A full queue](../indexed-queue.md).** The lake's log was throttled, so that a transaction stuck, and four processes sent 9,600 appends, of which 600 repeated named batches. One of them ran 0.4.0. About 8,190 were queued, and the rest waited outside. Of three runs, two killed both relays meanwhile, and one of those had a relay of 0.4.0. Nothing was lost, doubled or acknowledged early, the backlog cleared in 9 to 15 s, and both releases' `verify` passed.
- **[Long reports](../bugs/long-reports-were-refused.md).** Checkpoints were held off until over 600,000 keys followed the last. Three new readers and one of 0.4.0 read the latest version and old ones, while three relays were killed in turn and passed heads on. In a second run one relay was of 0.4.0. All 779 reads agreed with the acknowledged upserts, and none was stale. During a new reader's read, three requests went to the log, and during an old reader's 143.
- **Transactions under faults.** Of 4,142 writes in a minute, with 14 kills and freezes of relays, none was lost, doubled or torn.
- **Threads.** Ctrl-C, exits, and forks from the main thread and from others, beside 22 threads that waited or read.
- **Rosters.** Relays of both releases do not fight over one. A relay on a backup writes no marker, and the next round is taken. A copy's writer whose get of the marker stalled for 18 s, while the copy's own relay started, wrote only to the copy.
- **The six mutants** that the queue's fix rewrote apply, and by reading make the same faults. They were not run.

## Not tried

- `check_site` judges the present roster, and not the one that named the relay. By reading, a reply of the original's relay is believed if the copy's own roster arrives while the call is under way.
- `may_conflict` in `check_queue` leaves out `minds_conditions`, which `conflict::check` applies to a blind change too. No caller was found that sets it on one with rows and no read.
- Java's interrupts, a store of several nodes, and a lake of 0.1.0 with no marker.
