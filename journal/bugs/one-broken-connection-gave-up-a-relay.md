# One broken connection gave up a living relay

**Found by** a reading of the code, by a model.

**Showed.** After one reset, a process took all its calls from that relay to the next, which passed them back. If the process was a relay, it raced its peer.

**Cause.** Any error of a call or a ping made the relay suspect, with no look at its beacon. A relay at its limit of connections, or a gateway, closes some while it lives.

**Fix.** A ping, or a call that may have arrived, is sent once more, on a new connection. A relay that is dead refuses that at once. A call whose connection cannot be opened still gives the relay up.

**Test.** `one_broken_connection_does_not_take_a_writer_from_its_relay`.

**Cost.** A relay that was killed is left one round trip later.
