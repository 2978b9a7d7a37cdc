# A profile's call for a role went to the store

**Found by** an independent test of the servers, run by a model.

**Showed.** From reading: with `AWS_ENDPOINT_URL` set, a profile's web identity token or single sign-on token was sent there.

**Cause.** The library takes that variable, and a profile's `endpoint_url`, for every service. Only a web identity outside a profile was guarded.

**Fix.** `credentials/services.rs` chooses the endpoint of every token service as the handle opens, and only from settings that name that service.

**Test.** `a_stores_endpoint_is_no_token_service` and `test_a_handle_keeps_its_token_service`. No test calls Amazon.

**Cost.** A store that gives out roles itself now needs `AWS_ENDPOINT_URL_STS`.
