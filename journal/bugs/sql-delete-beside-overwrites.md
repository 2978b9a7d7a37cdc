# SQL's `DELETE` was refused beside overwrites of another partition

**Found by** a model's review of redone statements.

**Showed.** A delete by `id` started three times and failed, while another day was being overwritten.

**Cause.** It read only the columns of its condition and key, so the bounds of its rows did not tell their partition.

**Fix.** It reads the partition columns too.

**Test.** `test_overwrites_of_another_partition_do_not_refuse_a_delete_in_sql`.

**Cost.** A delete reads those columns.
