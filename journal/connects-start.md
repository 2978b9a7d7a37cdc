# Connect's start is a setting, and never the time of day

**The problem.** With `auto.offset.reset` set to `latest` or `by_duration`, where a partition starts depends on when a task first asks. That answer had to be stored before any crash, outage, rename or expiry of the consumer group could lose it.
Each fix stored it in one more place: in the group, in the topic's table, in any table that the task used, and in the group again as a tentative offset. Each left a narrower case in which records were skipped, and six were known.
Four more doubled rows, because only the group knew of an offset that had been set, or of a table that had been renamed.

| Option | Outcome |
|---|---|
| Store the first answer in more places | Built in release 0.3, as `Starts`. A task can always be killed between the answer and its storing |
| [A copy of the group in the lake](connects-consumer-group.md#a-copy-of-the-group-that-was-not-kept) | Built and undone. It had six new faults |
| Refuse both settings, and offer a fixed instant | Chosen. The start is then a function of the settings and the topic, so nothing need be stored |

`lake.start` is a position, and no filter: records after the first one of that time are written whatever their times. A filter would need no seek, but would silently drop late records for ever.
If no record is that new yet, the partition starts at its end. So a future instant is refused, and only records older than the instant can depend on when a task started.

## When the group does not say all

A task begins its group's metadata with `all` or `some`, which says whether every table fitted. With anything but `all`, it reads every table's offsets, 32 at a time. `Resumption` then decides from that data alone.

| It finds | It does |
|---|---|
| No offset in the group | Reads again from the stored start, or else from the setting. Tables skip what they have |
| Offsets that are set aside, and the task's own metadata | Takes them back in every table, since a change would have cleared the metadata |
| Offsets that are set aside, and the offset that was asked for, or none | Completes the change: each table keeps that offset as its start |
| Those, and anything that contradicts them | Fails until offsets are set |
| A table under another name, ahead of its successor and of the start, which the group does not name | Fails until offsets are set |

The first plan was to fail whenever the group was gone and a table had offsets set aside. But a reset looks just so, and must go on. And a table that got no more records would have failed every later expiry.
So the task completes a change at its first start, and after an expiry the last change that was asked for holds. An offset above zero holds only if a table shows the topic's id to be the same, since `alterOffsets` is not told that id.

A change that no table could keep is refused. That first stopped the manual's own remedy for a truncate, since a routed table that was made again has no offsets and not its topic's name. So the connector follows `RegexRouter` to find a table that can keep it.

## Knowing a renamed table

With no transforms, a table that has a partition's offsets under another name might be taken for renamed. But a connector whose `lake.table` was changed would then fail, and with a router any name may be right.

| Option | Outcome |
|---|---|
| Fail at a record that its table lacks and another table has passed | Not built. Any crash between two routed tables' commits looks so, and setting the offset would double the other table's rows |
| A third offset with the name | Not built. It would stop tables with over 2,730 partitions |
| A hash of the name within the name of the time's offset | Chosen. It has 32 bits, since a topic's name may take 249 of the 300 bytes |

## What earlier releases stored

Their offsets, starts, tentative offsets and half-made changes are all read. At its first start a task copies a start that only the group has into a table, and marks routed tables with their names.
`EarlierReleasesTest` has each state. We also ran the two earlier connectors themselves on a real broker, the older on the library of 0.3, and then this one: all 19 cases gave each record as often as was asked. They had stopped, rewound and lost groups, set and reset offsets, routes, and starts at the end.
A routed table that the group does not name may have been renamed before this release first ran. To mark it with its present name was a guess, and its successor then got its records again.
Now it stays unmarked while it is ahead of the start, and the task fails at a record that such a table has passed and that the record's own table lacks. To fail at the start would have stopped every routed connector that had crashed or lost its group.
That is the first option above, but only for what an earlier release stored. It wrongly stops a connector that crashed between two tables' commits just before its upgrade.

## Cost

- Users of `latest` give an instant. An expired group means reading the topic again, and sometimes one call to set offsets.
- A new partition costs one read of every table's offsets, and one commit to the group. A rebalance costs that too if a partition feeds over about a hundred tables. This was not timed on a large lake.
- The source did not shrink. `Starts` went with 188 lines, but what decides in its place covers the doubled rows too, and is longer.

The new tests first took a minute each. A task asked for a commit only while it held rows, so after a replay that it had skipped, the group waited for Connect's own interval. It now asks after any record.

## Where it meets other features

A table that was dropped has no offsets, so its successor gets the topic from the start once the group is gone. A restore leaves offsets as they are, and a backup has those of its time.
Tables that the connector's credentials may not read, or that are damaged, are left out of the search unless they have the name to which a partition goes. Nothing here changes commits, reads or cleanup.
