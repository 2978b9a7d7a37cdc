# Any user of the machine could drop a table through the catalog

**Showed.** A `DELETE` with no credentials, sent to a catalog on loopback, dropped a table. The console showed the lake to anyone there. Off loopback, tokens travelled in the clear.

**Cause.** A server with no token took loopback for its owner, and TLS was only advice.

**Fix.** The catalog and the console make up a token, unless `--no-token` is given. It goes to stdout and never to the log. If stdout is a file, its mode first loses the group and others,
as it does for the keys that `cluster` and `store keys` print. The console's link has the token in its fragment, which no server or proxy sees. `cluster up`, the fault checks and `examples/spark-submit` pass tokens in the environment.
Off loopback a token needs TLS, or `--no-tls`.

`--token` stays, as programs use it, and its help says that other users can read a command line. The maintainer makes up no token, since it serves only counters.

**Test.** `python/tests/cli/test_tokens.py`, and `test_a_clusters_printed_secrets_work_and_are_out_of_other_users_reach`.

**Cost.** A made-up token changes at each start, so a lasting catalog should be given one.
