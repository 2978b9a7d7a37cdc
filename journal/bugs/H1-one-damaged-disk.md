# One damaged disk and a restart stopped the store for good

**Showed.** All three nodes stopped, and one found its files damaged. None served again.

**Cause.** The damaged node did not listen until the others were healthy, and they could not be healthy until it had answered them. A later node that had also lost its map knew of no others to ask.

**Fix.** It asks the others for their maps, and then what they hold. It sets its folder aside if every other voter of its shards has data that is not known to be damaged, and one has all that any of them knows to be committed.

**Test.** `one_damaged_disk_does_not_stop_a_cluster_that_lost_power`, `a_later_node_that_has_lost_its_map_too_is_copied_afresh`, and against going too far, `a_damaged_folder_is_kept_while_another_is_empty`.

**Cost.** A damaged disk beside an old one in the same shard needed [a rule of its own](damaged-disk-beside-an-old-one.md).
