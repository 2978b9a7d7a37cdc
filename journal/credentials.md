# Credentials, and buckets that are not quite S3

**Problem.** `object_store` reads no AWS profile. On a laptop a call waited 30 s for a metadata service, and on EC2 it silently took the machine's role.
It also renews a token inside a request, five minutes early and under a lock, so a hiccup of the token service stopped every request while the token was valid.

## The chain

| Option | Verdict |
|---|---|
| A cache around `object_store`'s providers | No. They hide the expiry, and still read no profile |
| `aws-config`'s default chain | No. A profile that does not exist falls through to the machine's role, and each renewal may choose another source |
| `aws-config`'s providers, with one chosen as the handle opens | Yes |

The library gets our own HTTP client, so there is one TLS stack, and proxies apply. It adds 2.7 MB to the JVM's library, stripped and packed, in a debug build.
Its logs are off while it runs, as the finest hold whole replies. Two of its habits would have broken programs that worked: it sends a web identity to
`AWS_ENDPOINT_URL`, and it refuses a metadata service that does not echo the token's lifetime. Both are undone.

Renewal has a thread and not a task, since handles on different runtimes share it. With static keys none of this runs.
Google's and Azure's tokens are still renewed by `object_store`, but for those of `az`.

## Object Lock

A checksum on every put would have each store hash each body twice, and not every store takes one. So a handle sends one only after a refusal, through a second client.
The first version kept the client's builder for that, and read the environment once more. Over 3,000 handles with static keys, each then took 2 KB more, and about 15% more time to open.
Now it keeps only the settings, and reads them once.

## Directory buckets

To refuse one when a lake is made would need a listing on the path of a commit, and would leave existing lakes uncleaned. So each listing reads its folder whole, by token, and sorts it.
A handle that has already given out part of a listing never switches to that: the keys before the last one given would be skipped.

## Azurite

It ignores where a listing is to start, so those keys are passed over, but only for an emulator. On Azure with a hierarchical namespace that would silently drop `a-b` after `a/x`.
It answers a range at an object's very end with an empty 206, which is treated as a 416 and so checked against the object's length.
The contract also found a fault of ours: a batch of deletes in a missing container was taken for an outage.
