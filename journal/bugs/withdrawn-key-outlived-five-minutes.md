# A withdrawn signing key outlived its five minutes

**Found by** an independent test of the code against the clouds' and issuers' documents, run by a model.

**Showed.** On a quiet catalog a token passed 400 s after its key was withdrawn.

**Cause.** Keys were read again only when a token came, and that token was judged by the old ones.

**Fix.** A token waits for the read once the keys are five minutes old, unless a read has just failed. A busy catalog reads them after four.

**Test.** `a_withdrawn_key_ends_on_a_quiet_catalog_and_an_outage_is_borne_for_an_hour`.

**Cost.** The first token after a quiet time waits for the issuer, for up to 10 s if that hangs.
