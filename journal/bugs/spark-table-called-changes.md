# Spark read a table's changes in place of a table called changes

**Found by** an independent test of the connectors, run by a model.

**Showed.** The lake had `raw.orders` and `raw.orders.changes`. A query of the second gave the changes of the first.

**Cause.** The catalog tried the changes first.

**Fix.** A name that could be either is refused, and the error gives another name for each. To prefer the table would let whoever creates one take over others' reads of changes.

**Cost.** Loading a table's changes also lists the namespaces.

**Test.** `NamesTest.aNameThatMayMeanChangesIsRefused`.
