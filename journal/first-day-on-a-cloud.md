# No variable that picks an account, a region or an endpoint is ignored

A review of other projects' bug reports listed what a new user meets on a real cloud. None was used here: replies came from mocks and from SeaweedFS, and hosts' names were computed and never contacted.

**The rule.** A variable by which a provider's own tools choose an account or a host is followed, or else refused by name while nothing else makes that choice. The lists are in `cloud/settings.rs`.

| Problem | Choice |
|---|---|
| `AWS_DEFAULT_PROFILE` was ignored, so the default account was used | It is followed. boto3 prefers it to `AWS_PROFILE` and the command line does not, so no order is safe, and two names that differ are refused |
| `AWS_IGNORE_CONFIGURED_ENDPOINT_URLS` turned off only a profile's endpoints | It turns off the variables' too, as in boto3 |
| An empty variable counted as set | Empty means not given, in variables and options alike |
| FIPS was ignored, and China's S3 had the wrong domain | `cloud/amazon.rs` names every host, where `object_store` and our signer each had their own format |
| `AWS_CA_BUNDLE` was ignored | It adds to the system's certificates. In boto3 it replaces them, but that would stop handles that work today |
| A bucket in another region could not be read | See below |
| A token service's JSON error was dropped | Its code and first line are kept, and nothing else of the body |
| `400 ThrottlingException` was a refusal | Any code with that word is throttling |
| OneLake answers a batch of deletes with 400 | Each part of a batch is a whole signed request, so they are sent singly. Signing deletes ourselves would have needed a second copy of Azure's rules for addresses |
| SeaweedFS repeats the `start-after` key in a versioned bucket | The key is dropped. Dropping it always hid a store that does not resume at all, so it stays if it is all of a page and more follow |
| A directory bucket listed all of `tables/` to find its folders | It lists with a delimiter |
| Under Object Lock, old versions of `hint` cannot expire | Only documented. No client can delete them |

**Regions.** A `HeadBucket` at each opening would add a request to every process. So a handle learns from the first refusal that names a region, and builds its clients again with the same credentials.
A refused request is sent again for two seconds anyway, so no new path of retries was needed. The name becomes part of a host's, so it may have only letters, digits and hyphens, and the reply's own `Location` is never followed.

**An untrusted certificate** still takes the whole timeout, and now says which variables to set. Failing at once would let one node's expired certificate stop requests that the other endpoints could take.

**SeaweedFS 4.18.** With three tables of twelve commits in a versioned and in a locked bucket, release 0.3.0 fails with "listing does not resume". Now `verify`, a full `vacuum` and a second `verify` pass in both.

`crates/bucket/tests/dialects.rs` has the replies, and `python/tests/storage` the variables.
