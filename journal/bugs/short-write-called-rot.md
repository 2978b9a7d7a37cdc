# After a short write, a store of one node called itself unhealthy for good

**Showed.** A write to a value file was cut short and then went on. The file was good, but every scrub found it corrupt.

**Cause.** lsm-tree 3.1 hashes all that it is asked to write, and not what was written, so it notes a wrong checksum for the file.

**Fix.** A shard with no other replica writes such a file anew (`Keyspace::mend_files`). Each key and value is checked on the way, so real damage still gives the alarm. A shard with other replicas is copied afresh, as before.

**Test.** `test_a_write_that_is_cut_short_and_goes_on_leaves_a_healthy_node`, `a_file_is_written_anew_only_if_all_its_values_are_right`.

**Cost.** Two merges of the shard's keys for each such file. The engine panics on a few garbled bytes of a table, which stops the node. A lone node now meets those at its next scrub, and not only at its next merge.
