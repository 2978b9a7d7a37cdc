# A statement took several timeouts to give up

**Found by** an independent black-box check with no relay, run by a model (seed 757203).

**Showed.** An `update` with a timeout of 60 s raised `UnavailableError` after 152 s, and had changed nothing. The check calls 150 s a hang. The store had one fault after another and the machine's load was about 250, so that process's other commits to the table took up to 35 s.

**Cause.** A statement that is redone counts its timeout from when it first asks for the table's lock, and looks at it only between rounds. Its commits before that have a timeout each, as do the lock and the commit of its last round.

A later check found a transaction that yields, and took 192 s in the same way.

**Fix.** All the waits of one write share its timeout: each try, and each wait for a lock (`crates/commit/src/waits.rs`). A try for which no time is left is not sent.
One deadline from the start would refuse a large statement whose passes alone take a timeout, so the passes do not count. Nor does a statement's new start, of which there are three at most.

**Test.** `test_a_commit_that_yields_ends_by_its_timeout`. Without the fix that commit is saved, after more than twice its timeout.
At first the test asked only that the commit fail, which a late failure would have met. It now also bounds the slow puts and the time: 3 and 8.7 s with the fix, against 5 and 14.6 s in release 0.4.0.

**Cost.** A write whose tries are each slow now fails where it was saved late. Its last try may be cut short, and then has an unknown outcome if it cannot be withdrawn in three seconds.
