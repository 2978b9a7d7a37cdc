# A handle renewed its credentials as another identity

**Found by** an independent review of what the documents admitted, run by a model.

**Showed.** A program opened a lake, and then changed a variable or its directory to open another. The first handle then used the second's container token, token file, `credential_process` or keys for its role.

**Cause.** AWS's library reads the environment at each call, and takes another only in its own tests.

**Fix.** A handle records its variables and directory as it opens. `credentials/profiles.rs` follows a profile by those, and the library is left only the single calls. The cache of single sign-on is found only by `HOME`, so a renewal is refused once that has changed. Refusing after any change was rejected: a `credential_process` may read any variable, and programs change theirs all the time.

**Test.** `test_a_credential_process_has_the_variables_and_directory_of_the_opening`, and the tests beside it.

**Cost.** Handles on a profile share credentials only if their whole environment was the same. Azure's `az` still runs in the environment of the moment, as `object_store` starts it.
