# An older relay saved a write without its premise

**Found by** an independent test of mixed releases, run by a model.

**Showed.** Beside a relay of the last release, a new writer erased a renamed column, and rounded a number to a type that had been widened.

**Cause.** A process drops the fields that it does not know, and the writer took a saved write for a checked one.

**Fix.** A change is encoded so that it is malformed without its premise. After that refusal the writer places it as a part, checks the definition, and then asks for the verdict. A feature would have shut the last release out of every table, and a writer that went past the relay would race it for each position.

**Since.** [One upgrade of the whole lake](../upgrade.md) has replaced that fix and its tests.

**Cost.** Beside an older relay or leader of an inbox, each write is a refusal and a transaction. In one run, with a debug build of this release on a busy machine, 240 appends by 16 writers took 4.8 s through the last release's relay, and 1.5 s through this one's.
