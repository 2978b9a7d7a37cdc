# An Azure signature for a gateway was not sent

**Found by** an independent test of credentials, run by a model.

**Showed.** A connection string whose `BlobEndpoint` ended in `/gateway/storage` was ignored, though the options gave the same endpoint.

**Cause.** The end of the path was taken for another account's name.

**Fix.** No account is inferred against an endpoint that equals the given one.

**Test.** `test_a_signature_goes_to_its_endpoint_whatever_the_path` in `python/tests/storage/test_credentials.py`.
