# A redirect to an error page passed for a saved put

**Showed.** A balancer answered a put with a 303. The commit was acknowledged, and was lost or left the table unreadable.

**Cause.** The HTTP client of `object_store` follows redirects, and cannot be told not to. The page's 200 was taken for the put's.

**Fix.** `cloud/transport.rs` builds the client itself, from the same options, and follows none. A put's reply must also be the store's, which covers a gateway that serves its page with no redirect.

**Test.** `no_redirect_is_followed`, and `test_a_put_that_is_redirected_to_a_page_is_sent_again`.

**Cost.** A store that redirects as a matter of course cannot be used. Options that `object_store` adds later must be added to our client.
