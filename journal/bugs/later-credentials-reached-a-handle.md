# A handle took credentials that were set after its opening

**Found by** an independent test of credentials, run by a model.

**Showed.** After the variables had changed, a forked child, a first read of an imported file and each run of `az` went by the new ones.

**Cause.** Each read the environment of its own moment.

**Fix.** A lake keeps the variables and the directory of its opening, and opens every bucket by those. A forked child inherits them. We run `az` ourselves.

**Test.** `test_forked_handles.py`, `test_a_forked_child_keeps_the_credentials_of_the_opening` and `test_the_azure_cli_has_the_variables_of_the_opening`.

**Cost.** A program that wants new variables must open a new handle. It now [keeps its proxies and certificates too](../no-proof-no-trust.md#addresses), and Google's default credentials file.
