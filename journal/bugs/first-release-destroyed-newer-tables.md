# Release 0.1.0 took newer tables for damaged, and destroyed them

**Found by** an independent test of upgrades, run by a model.

**Showed.** A table had a named subscriber, or had been undropped. The `DROP TABLE` of 0.1.0 shut it as damaged, so that it could not be brought back. Its vacuum purged such a dropped table with no fence, and erased an undrop and an append that came meanwhile.

**Cause.** Those records lay in frames of version 1. Release 0.1.0 could not decode them, and so never reached the definition whose features would have stopped it. A root could hold them too, in its queue or as its last commit.

**Fix.** Their segments are frames of version 2, and no root holds them. A log that already has one gets a checkpoint after it, at its next commit, vacuum or `upgrade`. An undrop is refused if such a purge may have begun. [The options](../first-release.md) have their own entry.

**Since.** [One upgrade of the whole lake](../upgrade.md) has replaced that fix and its tests.

**Cost.** 15 bytes in each such segment, and one checkpoint for each older table that has one.

**Limit.** Nothing protects a table until this release has committed to it or cleaned it, nor against a purge that began before that. A committer of the release after 0.1.0 goes on writing such frames.
