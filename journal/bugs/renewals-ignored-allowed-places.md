# The routes that renew keys ignored `--allow-imports`

**Found by** an independent test of grants and lent keys, run by a model.

**Showed.** A catalog refused a load for a file outside its allowed places, and lent keys for that file at `/credentials`.

**Cause.** Only building metadata checked the places, and the bucket's cache had it already.

**Fix.** The one function that lends checks each file, and any folder, against the places.

**Test.** `test_keys_name_each_imported_file_and_none_outside_the_allowed_places`.
