# A late message let an old disk lead, and saved writes were gone

**Showed.** Node 2 asked for pre-votes and came back from an old disk. Its old request arrived late, and the grant made it stand. It won with the node that had never had the writes.

**Cause.** A replica that was behind still became a pre-candidate, and only its requests were dropped. A lone voter needs no requests at all.

**Fix.** A replica that is behind gets no ticks from Raft, so it stays a follower, to which a grant means nothing.

**Test.** `a_late_grant_does_not_let_an_old_disk_lead`, `the_founder_of_a_grown_cluster_may_return_to_when_it_was_alone`.

**Cost.** None.
