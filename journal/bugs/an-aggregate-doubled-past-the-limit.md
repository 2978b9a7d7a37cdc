# An aggregate doubled its buffers past the limit on memory

**Found by** `test_statements_go_on_after_one_was_refused`, which failed now and then.

**Showed.** Under a limit on its memory, a process with a huge `string_agg` was at times ended by a failed allocation, and not refused. After a refusal, the next small statement could be refused too.

**Cause.** DataFusion's aggregate grows first and reserves afterwards. The pool wanted room for as much again as one thread had just taken, but each thread doubles its own buffer. A refused statement also returned while its other tasks still held their memory.

**Fix.** The pool wants room for the next doubling of all such aggregates together. A statement that is refused for memory waits up to ten seconds for its tasks to end.

**Test.** `test_an_aggregate_that_doubles_its_buffers_is_refused_in_time_and_frees_them`.

**Cost.** Such an aggregate is refused once it holds about half of what was free. Its result needs a copy anyway.
