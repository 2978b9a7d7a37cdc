# Keys in `storage_options` went out with the environment's session token

**Showed.** Where `AWS_SESSION_TOKEN` is set, as on Lambda, it was sent with another account's keys, and to whichever endpoint the options named.

**Cause.** The options were laid over the environment one field at a time. On Google and Azure, another kind of credential in the environment could win outright.

**Fix.** If the options hold a credential, none is taken from the environment (`crates/bucket/src/cloud/settings.rs`). A part of one is refused, because `object_store` would otherwise use the machine's role. Imports and servers open buckets the same way.

**Test.** `test_credentials.py`.

**Cost.** A program that split its credentials between the two must move them to one.
