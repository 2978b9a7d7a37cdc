# One unsigned POST filled a store node's memory

**Showed.** An unsigned form upload was kept in memory, up to 5 GiB.

**Cause.** A form's signature is in its body, so s3s reads it before our check of access. Each connection could also hold 400 KiB of an unfinished head, and only descriptors limited their number.

**Fix.** Forms are refused before s3s sees them. A connection buffers 32 KiB, and a node takes 20,000.

**Test.** `a_node_does_not_wait_for_a_strangers_form_or_endless_head`.

**Cost.** Large bodies are read in smaller pieces. That was not timed.
