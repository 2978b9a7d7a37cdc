# `status` forgot a dead server, and called a replaced one dead

**Found by** an independent test of servers, run by a model.

**Showed.** A lake whose only maintainer had been dead for a day was well. A relay was called dead again once a maintainer took the slot of its stopped successor.

**Cause.** The alarm had a time limit. And any stopped server's slot was free, though its report was the only sign of a replacement.

**Fix.** A lone server is dead until it is replaced. A slot is not taken while its report may be what excuses another.

**Test.** `crates/ledgerline/tests/tables/deaths.rs`.

**Cost.** To do without a server that died, one must be started and stopped.
