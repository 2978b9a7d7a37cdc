# Only store nodes limited their connections

**Found by** a list of what the documents admitted, made by a model.

**Showed.** By reading, anyone who could reach a server could hold connections open until it had no descriptor left for its bucket.

**Cause.** Every connection was accepted, and none had to say anything.

**Fix.** A server gives connections half of its descriptors, and closes the quietest to take another (`serve/src/connections.rs`). A new connection has 30 s for its first request.

**Test.** `a_full_server_closes_a_silent_connection_before_one_that_it_has_answered` and `test_a_server_outlasts_more_connections_than_it_has_descriptors`.

**Cost.** A full server may close a connection whose slow request is under way.
