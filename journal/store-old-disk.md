# A node that returns with an old disk

## The problem

Raft assumes that a disk remembers. Let A and B acknowledge a write while C is behind. B comes back
from last night's copy of its disk, and A is down. B and C are a majority, elect a leader, and answer
404 for a key that was acknowledged. Every checksum on B is right. With the safeguard switched off
(`LEDGERLINE_SABOTAGE=no-catch-up`), `an_old_disk_cannot_undo_writes` gets exactly that 404.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A flag for a clean shutdown | It is copied along with everything else |
| Inode numbers or birth times | They catch `cp`, and miss a block-level snapshot |
| A boot counter that peers remember | It misses a copy taken during the last run. And the peer that saw the last boot may be A |
| Rejoin as a new member | Needs a leader, so the cluster could never start again after losing power everywhere |
| Stay silent until a leader has caught us up | The same: after a power cut everyone is silent |
| **Ask all the others, then vote as if we had the best of their logs** | Chosen |

The first three try to detect an old disk, and cannot: from B and C alone, the story above looks the
same as a healthy restart. So the store does not try. Every start is treated as a return from an old
disk, which also makes the rare path the one that every test runs.

## The rule

A replica that starts is silent until the other voters have told it their term and their last entry.

- If it voted in a term and forgot, the candidate has that term. So it never votes in or below the
  highest term that it hears.
- If it acknowledged an entry and forgot, the leader has that entry. So until its own log is as good as
  the best that it hears of, it does not stand, and votes only for a log that good.

After a power cut all three ask each other, and the one with the best log can win. A new cluster is the
same case with empty logs, so there is no bootstrap flag for an operator to leave on, though empty logs
[ask more nodes](bugs/D23-a-second-empty-store.md). A log whose tail was torn is one more old disk, and one that
[lost what it had synced](bugs/D27-damaged-log-cut-in-silence.md) is damaged.

Three details took longer than the rule:

- **The leader's memory is wrong too.** It believes that the follower holds entry 100, and raft-rs
  neither resends below that nor survives being told to commit it. The question makes the leader forget
  the follower's progress, and the follower ignores commit indexes until it has caught up.
- **The best log may vanish.** It can end in an entry that was never synced. A replica that is behind and
  has no leader asks again, and replicas report their own logs, never what they were told.
- **The members may have changed.** Answers carry the newest membership, and the question goes to that.
  A new learner needs only a majority, or a dead node could never be replaced.

## The price

With A down, a restart of B stops their shared shards until A returns, or until an empty node takes
A's number. Plain Raft would carry on, and be wrong if B's disk was old. The window closes once A's
shards have been copied elsewhere, 30 s after it fell silent. Two old or empty disks in one group can
still lose writes, and nothing detects that.

## Can the price be lowered?

We looked again, for a way to let B serve on C's word alone. None was built.

| Idea | Why not |
|---|---|
| Trust C if it leads | C may be cut off and not know it. A and B elected A and took writes, and B has forgotten |
| Trust C if it heard from B until B stopped | C cannot tell B's death from a partition, after which B went on with A |
| Acknowledge only when all three hold a write, unless two agree to leave one out | B forgets that agreement like any other |
| B stops cleanly, and leaves its last term and entry with exactly one peer, to be used once | Safe, but only for clean stops, where an operator can as well wait for `/health` |

The first three fail alike. Whatever A and B did without C is known only to A and B, and they must be able to
act without C, or C's death would stop the shard. An old disk is a fault that lies, and with three
replicas there is room for one fault. Five would allow a dead node and a restart, at five thirds of the disk.
