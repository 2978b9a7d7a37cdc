# Sound AWS profiles were refused, and sessions changed their names

**Found by** an independent test of credentials, run by a model.

**Showed.** Four profiles that the previous release took failed: a source with only a `credential_source`, single sign-on as its own source, a numeric `Expiration`, and an indented line after `region`. Roles got other session names.

**Cause.** We had begun to follow profiles ourselves, and differed from AWS's library.

**Fix.** Each is taken again, and sessions have the library's names. For single sign-on the library is given only those settings.

**Test.** Five tests in `test_aws_chain.py`, from `test_a_source_profile_may_have_only_a_credential_source` on.

**Cost.** None.
