# One committer, one state, one way to answer

**Problem.** A request can travel three ways, be sent by several of them at once, and be written by a committer other than
the one that its writer is talking to. If each way had its own notion of "answered", each would need its own proof.

**Choice.** Records are decisions, and replay checks nothing. `State::answer(request)` is a pure function that reads a
reply out of a state, and `admit(state, request)` is a pure function that makes a record. A committer never answers from
what it wrote: it answers from the confirmed state, exactly as a writer watching the log for its inbox post does. A lost
reply, a duplicate relay and a late put then need no code of their own.

What followed from that:

- **Every refusal is logged**, even "you are too far behind". The starting design logs one only while another copy may be
  under way. Knowing that needs bookkeeping across all three ways, to save one put on a rare path.
- **The lake log has the same `State` as a table**, with an empty `table` and a filled `catalog`. A log generic over two
  state machines was the first sketch. It doubled the request types, the inbox and the relay's calls for no gain.
- **Two layers of identity.** The starting design has one writer id for both retries and exactly-once streams. That fails
  a stream whose batch 812 was refused for a conflict: it redoes the work, and gets the first answer, the refusal, for ever.
  So retries use a pooled random client id, and a stream's `(name, epoch, sequence)` is part of the change. Pooling keeps
  the state at one entry a writer; an id per commit would be 6.5 million entries at 300 commits/s and six hours' grace.
- **A checkpoint includes the queue** of undecided parts. So it can be taken at any position, which matters on a table where
  some part is nearly always undecided, and a floor need not wait for one.
- **Segments name their parent.** One floor read then confirms a whole run, and a committer may build on a tip that is not
  confirmed yet, so that the floor read overlaps the next put.
- **A file can be added only once.** A pickled `Staged` can be committed by two processes. Were it added twice, compaction
  would remove one copy and cleanup would delete the other's bytes. Names are `(origin, number)`, so the table remembers a
  bitmap of a few bytes for each origin until the fence passes it.

**Encoding.** MessagePack with named fields, and Zstandard above 2 KB. Protocol Buffers would be smaller, but needs a second
set of types and conversions, and a segment is a few KB either way. This was reasoned, not measured.
