# A partial upsert was refused for half a second after a name was reused

**Found by** an independent test under load, run by a model.

**Showed.** A handle committed a transaction, and another then gave a column's name to a new one. The first handle's partial upserts got `ConflictError`, where they should have been made again.

**Cause.** The upsert found the conflict itself, as it copied the old values. Only a committer's refusal had the handle read the definition, so each new try went by the old one.

**Fix.** It reads the definition in both cases.

**Test.** `test_a_partial_upsert_is_made_again`.
