# A profile's endpoint and region were often ignored

**Found by** an independent review of the contracts of other systems, run by a model.

**Showed.** A profile for a private store worked with AWS's own tools, while a handle chose Amazon's endpoint or `us-east-1`.

**Cause.** A profile was read only if it gave the credentials, and its `services` never.

**Fix.** Its settings apply whoever gives the credentials. A profile that is missing or unreadable is refused, unless both credentials and an endpoint come from elsewhere.

**Test.** `test_a_profiles_settings_apply_whoever_gives_the_credentials` and `test_the_endpoint_for_s3_in_a_profiles_services_comes_first`.

**Cost.** Every handle on S3 reads two small files as it opens.
