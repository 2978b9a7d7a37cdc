# The Azure CLI's variables were ignored

**Found by** an independent review of the contracts of other systems, run by a model.

**Showed.** With `AZURE_STORAGE_KEY` or a connection string set, a handle asked for the machine's identity.

**Cause.** `object_store` does not know those variables.

**Fix.** `cloud/azure_cli.rs` turns them into options, where no other setting gives the same and the account is the handle's.

**Test.** `test_the_azure_cli_s_variables_come_before_the_machine_s_identity` and `test_a_connection_string_gives_the_account_and_the_endpoint`.

**Cost.** None.
