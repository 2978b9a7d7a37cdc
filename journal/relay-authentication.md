# Telling a relay from an impostor

At first only the relay checked its caller: a writer sent the secret of its pass as a bearer token, and believed whatever came back.
A dead relay stays on the roster until another strikes it, and for ever if it was the last. Any process that took its port could
answer "saved" to commits that it threw away, and use the secrets that it was sent for an hour. A review found this; nobody met it in use.

The only thing that writer and relay have in common is the bucket, and whoever may only read the bucket sees all that is in it.
So it can hold no shared secret, and the proof has to be a public key. Only the chosen option was built or timed.

| Option | Trouble |
|---|---|
| Require TLS with the system's certificates | Setup for every user, and a certificate says which host this is, and not which lake |
| TLS with self-signed certificates, pinned by the roster and the passes | A client for each relay, a handshake on each new connection, and no proxy that ends TLS in between |
| The writer reads the log to confirm each answer | A request on the path of every commit |
| An HMAC under the pass's secret | The relay knows only the secret's hash, and so does every reader |
| Sign each call and each answer | Two signatures and two verifications for every commit |
| **Agree on keys once, from two static X25519 keys in the bucket, and seal each message** | No forward secrecy |

The relay's key rides in the roster, which a writer reads anyway, and the writer's is the name of its pass, which it writes anyway.
So there is no new request and no handshake. The cryptography is AWS-LC's, which TLS had already brought in.
Encrypting, and not only authenticating, keeps a commit's bounds and keys from an impostor, and will keep rows from it once they travel in calls.

Processor time on one thread, in a **debug build** on a busy machine, for both sides together:

| | µs |
|---|---|
| A call of 600 bytes and its answer: ticket, body and reply, sealed and opened | 23 |
| The same with 1 MiB | 300 |
| A key agreement, which each side does once for each peer | 52 |

## What the first sketch missed

- **A refusal is an answer too.** A 401 was taken to mean that the call had had no effect. Someone on the path could deliver the call, say 401, and have a
  saved commit reported as not saved. So could a redirect to a closed port, since a failure to connect meant the same. Now a call that has left
  counts as delivered whatever comes back, and the client follows no redirect and retries nothing by itself.
- **A relay gives a call room before it reads the body.** Public keys are no secret, so a header with only the key would let any reader of the lake fill that room. Hence the ticket, which is sealed by itself.
- **Pings must not wait for the bucket** ([relays.md](relays.md)). They use a key pair with no pass. The relay does not care who pings, and the caller still learns who answered.

There is no memory of nonces. A replayed call is one more copy of a request, which the log already has to cope with.

A pass for reading, or for one table, would be the same public key under another prefix, named in the ticket's credential.
