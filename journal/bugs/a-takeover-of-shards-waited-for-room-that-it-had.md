# A maintainer that took over shards waited for room that it had

**Found by** `maintainers_share_a_table_that_fits_none_and_take_over_from_one_that_dies`, once other fixes had shifted its random draws. On 32 seeds, 0.4.0 fails one too.

**Showed.** After two of four maintainers died, one survivor took 47 s to hold its share, where 13 to 18 are usual. Readers went by keys meanwhile.

**Cause.** It asks for room by the table's rows, which include those that are superseded. Shards that nobody has resolved for 12 s have many, so the request can be refused. The survivor then resolves those shards from the index, which shrinks the count, but asked again only after 30 s. That is from reading, and the fix bore it out.
The first guess was the new checkpoints by keys. Switching them off changed nothing.

**Fix.** It asks again as soon as the table has a sixteenth fewer rows.

**Test.** That test. Without the fix it fails on the shards of the resolves, even if every late read is forgiven. With the fix it passed on 32 seeds.

It still failed now and then, in 8 of 48 runs of one seed and in none of 48 other seeds. With no relay, one maintainer took about two seconds to land a resolve. That is as long as a reader waits, counted from the start of the lag, so it went by keys as it is meant to.
No seed rules that out, since keys on disk are worked on in other threads. One such thread, whose results are taken up last, did not make a seed replay either.
So with no relay, one of the test's 15 reads may now go by keys, and only after the lag has lasted two seconds. That is looser by just that case. A second reader, a model, refused a first form that forgave any cause and made more reads, which moved the draws away from the fault.

That reader also saw two gaps that are left. A drop of under a sixteenth still waits 30 s, and shards are not resolved from the index while the rows have dropped and the crew has yet to settle.

**Cost.** A maintainer in a crew counts the table's rows before it loads shards, and at each round while it lacks room.
