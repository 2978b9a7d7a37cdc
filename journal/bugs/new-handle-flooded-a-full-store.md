# A new handle sent 1,024 requests before it heard of throttling

**Found by** a review of the bucket layer, by a model.

**Showed.** A new handle with thousands of reads to make sent over a thousand at once to a store that was refusing all.

**Cause.** It began with all its places.

**Fix.** It begins with 64 for reads and as many for writes, and each answer opens two more.

**Test.** `a_new_handle_sends_few_requests_before_it_hears_of_throttling`.

**Cost.** A new handle's first thousand requests take three rounds, and not one.
