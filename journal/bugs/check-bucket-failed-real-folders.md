# `check-bucket` failed Azure with a hierarchical namespace

**Found by** an independent test of the code against the clouds' and issuers' documents, run by a model.

**Showed.** On a mock with Azure's rules two clauses failed, though a lake worked there.

**Cause.** The library answers a get of a folder with a `NotFound` that has no reply, which was taken for a refusal. And such a store lists `a/1` before `a-1`.

**Fix.** That answer means a missing key. The clause takes either order from a store that is not S3, since only an import minds it.

**Test.** `test_check_bucket_passes_an_account_with_real_folders`. It was not run on Azure.
