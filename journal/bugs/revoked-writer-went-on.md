# A revoked writer committed for an hour, and a pass opened every table

**Found by** an independent test of what the documents admitted, run by a model.

**Showed.** A writer whose every request got 403 still committed through a relay 75 s later.

**Cause.** A pass lasted an hour and lay outside every table's folder, and a small write sends the bucket nothing else.

**Fix.** Each log needs a permit in its own folder, which lasts a minute ([the design](../relay-rights.md)).

**Test.** `a_writer_commits_only_to_the_tables_whose_folders_it_may_write`, and those in `scenarios/rights.rs`.

**Cost.** For each writer and log, a put every 35 s and a get at the relay. A first commit waits for both. A writer that is cut off from the bucket stops after 50 s. Older releases' writers are sent to the bucket.
