# A maintainer that took over shards waited for room that it had

**Found by** `maintainers_share_a_table_that_fits_none_and_take_over_from_one_that_dies`, once other fixes had shifted its random draws. On 32 seeds, 0.4.0 fails one too.

**Showed.** After two of four maintainers died, one survivor took 47 s to hold its share, where 13 to 18 are usual. Readers went by keys meanwhile.

**Cause.** It asks for room by the table's rows, which include those that are superseded. Shards that nobody has resolved for 12 s have many, so the request can be refused. The survivor then resolves those shards from the index, which shrinks the count, but asked again only after 30 s. That is from reading, and the fix bore it out.
The first guess was the new checkpoints by keys. Switching them off changed nothing.

**Fix.** It asks again as soon as the table has a sixteenth fewer rows.

**Test.** That test, unchanged. It also passes on 32 seeds.

**Cost.** A maintainer in a crew counts the table's rows before it loads shards, and at each round while it lacks room.
