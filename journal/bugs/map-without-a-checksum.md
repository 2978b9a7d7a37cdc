# One flipped bit in a node's map could misdirect the whole cluster

**Showed.** By reading. A wrong digit in `map.json` still parsed, and gossip spreads the highest index, so every node would have looked for a shard in the wrong place.

**Cause.** The file had no checksum.

**Fix.** It begins with one. A map that fails it is learned again from the other nodes.

**Test.** `no_flipped_bit_in_the_map_is_believed`.

**Cost.** A map from before this change is dropped once, and with it the settings of cloud behaviour.
