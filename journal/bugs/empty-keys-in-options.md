# Empty keys in the options hid the environment's

**Found by** an independent test of servers, run by a model.

**Showed.** The default profile was used, though the environment had keys.

**Cause.** The last value of a setting won before empty ones were dropped.

**Fix.** Empty credentials are dropped from the options first, for every cloud.

**Test.** `test_empty_keys_in_the_options_hide_none_of_the_environments`.

**Cost.** None.
