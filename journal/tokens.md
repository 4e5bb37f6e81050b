# Tokens: one HMAC key per audience

## The problem

Every connection needs TLS and a scoped credential, servers must check credentials through a control outage, and the leader
must mint a capability for every input of 10,000 bindings a second. Caches stand at sites that we trust less than the centre.

## Options

| Option | For | Against |
|---|---|---|
| Ed25519 JWTs | Only matchmakers can mint; a standard format. | A signature for each input on the leader, and a verification for each read on a cache. |
| Client certificates for servers, tokens for the rest | Servers carry no bearer secret. | Two mechanisms. A follower cannot forward a call to the leader without losing the caller's identity, so every client would have to follow redirects. |
| **HMAC, a key for each audience** | One mechanism; forwarding is a plain reverse proxy. | A cache can mint tokens for other caches and for origins. |

`go test -bench . ./internal/platform/auth`, on one core of a busy AMD EPYC:

| | Sign | Verify |
|---|---|---|
| HMAC token, with encoding | 0.9 µs | 0.8 µs |
| Ed25519, the bare signature | 17.6 µs | 41.3 µs |

With five inputs and two other capabilities a job, 10,000 starts a second are 70,000 signatures: 1.2 cores of the leader with
Ed25519, and 0.07 with HMAC. The other two options were not built.

## Choice

HMAC. What a cache gains from its key is the right to read the archive, which it needs anyway. It cannot mint a store
capability, a receipt, a session or a user.

## What went wrong

- The first digest that bound a capability to a file left out the file's hash, because the hash may be set after the capability
  is made. That let a reader name any hash. The capability now covers the entry exactly as it was minted, with or without one.
- Rotation can deadlock Raft if peers sign with the newest key: a member that slept through the rotation refuses the others, and
  cannot learn the key while there is no leader. Found by reasoning, not by a failure. Peers sign with the oldest key they hold.
- A new local grid took 7.4 s to start. Nodes listened before they had joined, so a caller that picked a still-joining matchmaker
  sat out a 3.6 s handshake timeout, twice. Listening after joining made it 0.25 s.
