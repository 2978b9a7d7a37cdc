# The mirror of PostgreSQL deleted live rows when keys shifted

**Found by** an independent test of the connectors, run by a model.

**Showed.** Under a deferrable primary key, `SET id = id + 1` took the keys 1, 2 and 3 to 2, 3 and 4. The lake kept only 4.

**Cause.** Debezium sends the insert of the new row 2 before the delete of the old one, and each delete went by its key alone.

**Fix.** The sink [follows the rows that share a key](../connect-follows-its-source.md#keys-that-two-rows-share) within a transaction, and spares a delete whose old row is the earlier one. Where that is not known, the task fails.

**Test.** `SharedKeysTest`, and `keysThatShiftUnderDeferrableConstraintsKeepTheirRows` with a real Debezium.

**Cost.** A commit with inserts from PostgreSQL looks their keys up first. It was not timed.
