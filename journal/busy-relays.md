# A busy relay is not a dead one

**Problem.** At `41b104c` one relay thread over 2,000 tables collapsed at 200 commits a second. In 70 s at 500, writers gave it up 13,111 times, though it was never stopped.
Each then opened logs and raced it, which was more work for all. [The earlier work](overload.md) let in a few calls for each round of the scheduler, but a call that has been let in can still turn into 200 requests, and a ping waits behind those.

The rule now is that no reaction to overload may add load.

## Telling busy from dead

| Option | |
|---|---|
| Longer timeouts | Not built. No length is long enough, and each delays every real failover |
| A port and a thread for pings | Not built. Every proxy, firewall and Service would need a second port, and a writer a second connection to each relay |
| **The sockets have threads of their own** | They answer pings, unseal and decode calls, and refuse them. Only a call whose turn has come goes to the threads that commit |
| **A timeout is eight sleeps, not one** | A starved writer's one timer fired with the answer unread. Eight take eight turns of its scheduler, which is more than a ping needs |
| **A beacon in the bucket** | See below |

`writers_stay_with_a_relay_whose_one_thread_is_never_free` blocks the one worker for 5 ms at each request. All its 100 writers left it before, and none does now.
In simulated time, `a_relay_offered_twice_its_rate_keeps_that_rate_and_is_soon_normal` saved 25 commits a second before, and 2 to 4 when offered twice that. With receipts it saves about 107, and 112 when offered twice that.
A relay whose other threads were a second behind had read no answer of the bucket's, and said that it was cut off. It now says so only once they have caught up, or hung for 5 s.

**I thought that the sockets' threads were enough.** Then `tenfold` ran on a machine that gave it a quarter of its cores. The sockets' threads were the ones that fell behind, under 5,000 connections and three key agreements for each.
Any answer that is sent to each writer costs in proportion to the crowd. A put does not, and a writer that is about to leave already read one key, to see that the bucket answers. So that key is now the relay's beacon.

| `tenfold` for 10 s, on 6 or 7 cores of a shared machine | Times that a relay was given up | Unsaved, of 30,000 | $ a million |
|---|--:|--:|--:|
| The sockets' threads | over 22,000 | 22,586 | 22.26 |
| and the beacon | 0 | 3 | 2.45 |

A beacon is written only while the sockets are 150 ms behind, and is believed for 2.5 s. So a relay that freezes in that state is left 2.5 s later, and one whose other threads are overloaded as soon as before.
A beacon that was always lit would have made every failover that slow.

## Refusing

A call that would wait over a second is refused at once, and given the first free moment in a schedule that runs at the relay's own pace. The relay knows it again by its checksum, and lets it in ahead of new calls.
In the unit test, at twice the relay's rate, under 1% of calls are refused twice. A process sends nothing new to that relay until then, and refuses at once a commit whose timeout is shorter.

| Option | |
|---|---|
| Refuse, and let each caller back off | Not built. It is a lottery: by arithmetic, with 15,000 writers at 2,000 a second, 3% would time out where a queue saves all in 8 s |
| Fail the commit at the first refusal | Not built. The call may have been replayed on its way, so its writer must withdraw it, which costs the relay as much as the commit |
| Refuse after 250 ms | Not built. Nearly every call of a mild overload would be sent twice, files and all |

There are three queues. Parts, verdicts and withdrawals end work that has begun, and are never refused. Commits come next. Reads get one turn in eight while commits wait, and are refused after 250 ms.

## Falling back

Through the bucket a commit costs many times more. A process takes at most four logs there in ten seconds, until all its relays have been silent for a second.
A call that is stuck for 30 s no longer makes its relay suspect for the process's other calls.

## A store with too little room

With no relay, 100 writers share a store that serves 1,500 requests a second. Every seed reached 50 commits a second in the end, but the first half minute went on cold starts and aborts.
The test wants 400 commits between the 25th second and the 35th. These are ten of its worst seeds, each step on top of the last.

| Step | Seeds that pass, of 10 | The worst |
|---|--:|--:|
| Receipts, thin clients and the bucket client's budgets | 2 | 184 |
| An inbox narrows to 8 lanes, not 16, and a part gets as long as twelve puts take | 9 | 248 |
| Timers follow reads as well as writes, and a round of polls waits for the last | 8 | 351 |
| Only a committer that has won, or has nothing to write, looks up verdicts | 10 | 454 |

I had expected the leaders' polls to be the cause, and the third step gained little. Each loser of a race had been reading ten positions of the lake log, and then aborting what it found undecided.
The timers first went by one and a half reads, which made a storm's commits 40 ms slower on a sound store. They now go by one.

That passed by little: another change moved the random stream, and one seed of 24 saved 248. So the next steps were judged earlier, by the commits between the 20th second and the 25th, on all 24 seeds.

| Each by itself | The worst seed | The median |
|---|--:|--:|
| As above | 38 | 194 |
| An inbox narrows sooner, and by a quarter | 56 | 197 |
| A lookup waits twice as long as the last one took | 59 | 226 |
| No abort until the first lookup has ended | 56 | 171 |
| That, and a slow lookup gives each part longer | 104 | 221 |
| A coordinator stays longer on a slow store (not kept) | 38 | 206 |
| All of them | 95 | 241 |

## A relay that cannot be reached

A relay pings the address that it advertises, and fails `/health` if nothing has reached it in 10 s. A failed ping of its own is not enough, since many networks have no route from a machine to its public address.
It also fails once its peers have struck it three times in 30 s, and then stays off the roster for 5 s at a time. One that nothing has reached strikes nobody.
