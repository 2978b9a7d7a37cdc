# A copy's acknowledged commit went to its original

**Found by** an independent test of rights, run by a model. `SECURITY.md` had admitted it.

**Showed.** A lake was copied whole to a second store with the same keys, which its callers reached under the same endpoint. For a minute, the copy's writer got version numbers for rows that only the original had, and its reader counted the original's rows.

**Cause.** The copy's roster lists the original's relays, with nonces that are still good. A voucher is judged at the relay's own store, and the caller never checked that this was its store too.

**Fix.** The roster has the date that the store gave the lake's first object. A process gets that object once, and leaves the relays alone if the dates differ. A relay that starts in the copy begins an empty roster, and one that finds a lake of 0.1.0 with no marker writes it.

| Other option | Why not |
|---|---|
| Read back the permit that the relay has put | It adds a round to every first commit, and does nothing for readers, who have no put |
| Compare the date of the roster itself, which is read anyway | Dates are in seconds, and relays write it every ten. About one copy in ten or twenty would pass |

The get runs beside the lookup of the name and the proof of rights, which takes a put. Only a commit and the use of a head wait for it.
An independent try of this fix, run by a model, found two faults. A relay kept its lake's date for good, so a marker that was put again sent every new process to the bucket. A relay now looks every five seconds.
And a process that stays open while its endpoint moves to a copy still commits to the original, which the README lists. To look again with each roster would leave 15 s, and put one hot key in every process's way.
A replica that keeps its objects' dates still passes for its original, as it does for a backup.

**Test.** `test_a_copy_neither_commits_to_its_original_nor_reads_it`. Simulated lakes have no marker, so their counts of requests lack this get.

At first their relays looked for one too. Those two gets shifted every later random draw, and two scenarios failed: `the_traffic_of_a_tables_relay_does_not_follow_its_readers` on seed 2, and `readers_who_fill_a_relays_link_neither_crowd_out_commits_nor_go_to_the_bucket` on seed 1, where 6 of 1,000 commits took over 3 s. Both pass unchanged without those gets. So they hold by the luck of their seeds, and what they guard is not as sure as they say.

**Cost.** One more get for each process that finds a relay, or two in a lake that began as a backup.
