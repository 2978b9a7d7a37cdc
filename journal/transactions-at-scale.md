# What transactions wait for, on separate machines

**The question for separate machines.** In simulated time `fleet`'s transactions take 282 ms at the median. On 92 machines, at 30% of its load, they took 893, and at the full load hardly any ended.
Which of a transaction's phases grows, and does one coordinator hold 1,000 a second once readers and long rows are out of the way? One machine cannot offer that rate: the writers, relays and store need about 90 cores for it.
Eight machines for relays, 14 for clients and 24 for the store should be enough, with commits of 100 rows.

**The second question.** Once only stuck attempts are aborted, do `fleet`'s writers hold by themselves with their real rows, and do the links carry those? That takes the 92 machines of the whole, as 46 had no room for the rows.
