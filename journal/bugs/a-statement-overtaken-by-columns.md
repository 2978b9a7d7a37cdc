# A statement did not start again after a change of columns

- **Found by** an independent test of long-lived writers, run by a model.
- **How it showed.** A delete that a swap of names overtook deleted the wrong rows, and an update was refused.
- **Cause.** Only a pass looked at definitions, and only a conflict over rows led to a pass.
- **Fix.** The premise names the revision that was read, and that refusal starts the statement again. See [premises](../premises.md).
- **Test.** `crates/ledgerline/tests/tables/stale_writers.rs`.
- **Cost.** The statement runs up to three times.
