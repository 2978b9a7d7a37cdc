# A refused put kept its space for a day

**Found by** an independent test of the servers, run by a model.

**Showed.** After a full disk had refused a put of 50 MiB at its end, and every key was deleted, a store with room for 78 MB took 25.

**Cause.** The staged chunks were left to the put's last command, which never reached the log. A discard was also tried only once, and could overtake chunks that were on their way.

**Fix.** The chunks are discarded unless the put is known to be published. The discard waits for the chunks, and is sent until it lands.

**Test.** `a_put_that_a_full_disk_refuses_at_its_end_keeps_no_space`, `a_put_that_breaks_off_in_a_long_outage_keeps_no_space`.

**Cost.** A staged put that loses a race logs one more small entry. If the node that took a put stops, the chunks still stay for a day.
