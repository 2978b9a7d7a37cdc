# A node's debug log signed requests for its reader

**Showed.** At `debug`, a node logged the signature that a refused request should have had.

**Cause.** s3s logs that, and was silenced only by the default filter, which `LEDGERLINE_LOG` replaces.

**Fix.** A second filter, which nothing can change, drops all that s3s logs. The logs that `cluster up` makes are for their owner alone.

**Test.** `no_filter_gets_a_signature_into_the_log`. `test_in_the_logs_and_answers_of_a_working_lake` now also looks for signatures and tickets in the logs of the other servers and of a writer.

**Cost.** None.
