# A transaction that reads tables in turn

A transaction has shown the rows of one table, which has changed since, and now reads a second. The two must be one snapshot, and neither may lack a commit that was acknowledged before the transaction began to read. Only the chosen option was built.

| Option | Trouble |
|---|---|
| Read the second as of the first read's time | A commit that a fast clock dated is left out though it was acknowledged earlier. A lead of up to 2 s is not outvoted |
| Wait out that lead before the first read | Seconds for every transaction, and safety would rest on a clock |
| Read it fresh, and refuse the commit | Beside two streams every try is refused |
| **Look at the likely tables before the first read, and refuse only for others** | A round of requests, and a refusal for a table that nobody foresaw |

A look that ends before the first read has every commit that was acknowledged before the transaction. So any later version of that table is fresh enough, whatever the clocks say, and one can be chosen to fit.
SQL's statements already did this for the tables that they name. The likely tables are those that the transaction has opened, and the last eight that its handle used. So a second try of up to eight tables finds them all.

At first each of those looks was given up after two seconds or an error, since the table might never be read. The outside black-box check then had a job refused that had opened its tables first, as the manual tells it to: its first read had met 403s.
So the first read now waits for every table that was opened, and fails if the store does. Only the handle's guesses are still given up.

Only rows that were shown can mislead a program. An update of one table and a delete in another pass nothing between them, and are left to the rules of conflicts.
