# Whoever could read the list of relays got every table's rows

**Found by** an independent test of what the documents admitted, run by a model.

**Showed.** Credentials that could read only `lake/relays` subscribed to a table and got 75 rows of 75.

**Cause.** A nonce from that list was a reader's only proof, and replies to subscribers enclose files.

**Fix.** A reader also shows a watchword from the folder of the log that it asks about ([the design](../relay-rights.md)).

**Test.** `a_reader_is_told_only_of_the_tables_whose_folders_it_may_read`, and `a_reader_whose_credentials_are_revoked_is_soon_told_nothing`, which had demanded that a reader with no right to the table be answered.

**Cost.** For each log and about each minute, a reader makes one more call and one get, and the relay a get, a look and a put. Older releases' readers are sent to the bucket.
