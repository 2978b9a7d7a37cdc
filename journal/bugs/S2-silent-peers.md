# A stranger's silent connections stopped a store node

**Showed.** Connections that asked for `/_peer` and said no more used up its descriptors, and it exited at its next flush. Connections with half a request kept everyone else out for five minutes.

**Cause.** An upgraded connection left the count before it had proved anything. And a node at its limit closed only idle connections.

**Fix.** A connection counts until it has proved that it is a node. At the limit, one that has shown no key is closed after a second, whatever it is doing.

**Test.** `strangers_who_claim_to_be_nodes_leave_a_node_its_descriptors`, `strangers_who_never_finish_a_request_keep_nobody_out`.

**Cost.** None. A flood that goes on still delays new connections.
