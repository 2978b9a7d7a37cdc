# An Azure signature went to another account's endpoint

**Found by** an independent test of credentials, run by a model.

**Showed.** A connection string with `BlobEndpoint=http://host/other` and no account gave its signature to a lake in account `a`.

**Cause.** Only a host was searched for the account, and a string that named none was taken for ours.

**Fix.** The path names the account too. A string that names none counts only if its endpoint is the handle's, or the handle has none.

**Test.** `test_a_signature_goes_only_to_its_own_endpoint`.

**Cost.** None.
