# A server can do only what the leader has granted it

## The problem

[Tokens](tokens.md) were HMACs under one key for each audience, so whoever could check a token could make one. A regional store could read and overwrite
every output, pose as a matchmaker, and write both receipts of a commit. A cache or an origin could read any output whose name and size it knew.
A relay could speak for a pilot of any site, since the leader took its word. Two expected failures showed the first and [a stolen backup](bugs/3409-stolen-backup-and-regional-store.md).
An [earlier attempt](countersigned-capabilities.patch) signed only the stores' capabilities, and left the other doors open.

## What was built

The essay is in `internal/platform/auth/proof.go`. Each row closes a door that the rows above it leave open.

| Rule | Without it |
|---|---|
| A token under a shared key needs the matchmakers' Ed25519 signature. Servers get the public key, and their own tokens ready made. | Any server makes any token. |
| A server's own token counts only on a connection made with its certificate. | A regional store is shown the leader's token with every delivery, and an origin every cache's. Each could pass those on. |
| A cache shows the file's capability to a store, or to another region's cache. It is the reader's, or comes with the leader's order. | A cache's token reads every output. |
| A delivery order carries a capability for each object. | The carrying store made its own. |
| A receipt is sealed with a key of its store's alone. | One store vouches for both copies. |
| The leader checks a seal on each session that a relay passes on. | A relay takes other regions' jobs, and reports for them. |
| Only a matchmaker may tell a store to abandon objects, or what has been audited. | Any store could. |

Control tokens, which users, sites and servers keep in files, did not change: only matchmakers ever held their key. The project has no JWT library for its own tokens, and their format stays.

## Options and their costs

CPU time from `BenchmarkTokens`, on an AMD EPYC that was heavily loaded. A job has five inputs, so seven capabilities.

| The leader, for each job | Making them | At 70 commits/s | At 10,000 commits/s |
|---|---|---|---|
| HMAC alone, as before | 11 µs | 0.001 cores | 0.11 cores |
| A signature for each capability | 188 µs | 0.013 | 1.9 |
| **One signature for the job,** over a hash tree | 45 µs | 0.003 | 0.45 |

The last two columns are arithmetic. Checking a job's two receipts takes 7 µs in all, where two Ed25519 checks would add 115. A session's seal takes 1.3 µs for each request of a pilot.
A server checks a signature once, in 60 µs, and later tokens under it in 3.4 µs. A signature and its path add about 220 characters to a capability.

Then whole leaders, with `tessbench control --pilots 2000 --queued 30000 --rate 140 --duration 8s --regions 4 --users 200 --connections 200`, built four ways and run in turn, in two series on neighbouring commits.
Its jobs have one or two inputs. Other work kept the load between 130 and 1,300, so full speed varied from 3,900 to 16,000 commits a second, and only the CPU time means anything.

| Build | Leader's µs for each commit, every run | Median | Relays' median |
|---|---|---|---|
| No proofs | 185, 212, 230, 260, 271, 341 | 245 | 109 |
| A signature for each capability | 328, 426, 435 | 426 | 154 |
| **One for each job** | 264, 269, 300, 301, 332, 358 | 300 | 130 |
| One for each 32 capabilities of a relay's pull | 225, 249, 312 | 249 | 118 |

At 70 commits a second the median time to a match was 3 to 11 ms for all four, with no order among them. One run with no proofs had 169 ms.

[Signing a whole pull](one-signature-a-pull.patch) saves about 40 µs a job, or 0.4 cores at 10,000 a second. I left it out. Signing is done outside the leader's one loop, which is what limits it.
And a pull is cut by its size in bytes, which that patch no longer knows until the end. Apply it if the leader ever runs short of cores.

Per-server HMAC keys serve wherever one party checks, so receipts and the leader's side of sessions use them. They cannot serve capabilities: a reader may be sent to any store or cache, and would need a MAC for each. That was not built.

## Why the HMAC stays

I first meant to replace it. But a relay lends a stocked job's capabilities to a site by hashing the site's id into the HMAC, with no key. A signature cannot be narrowed so.
Keeping the HMAC around a signed token also gave the upgrade for nothing: 0.8 checks the outside and ignores the new field, so there is one format and no moment of switching.
Its price is that a store or cache which is shown a lent capability can take the site's id off again, and so outlast that site's revocation.

## The upgrade

`Directory.proofs_only` ends the shared keys. The leader sets it once every server has reported for ten leases that it has its granted tokens, and no job from before that runs. `key retire --force` skips the wait.
Tying it to a rotation was the other way. That would have left the hole open until every user and site had a new token, and most grids never rotate.
Sessions of 0.8 are refused at that moment, and their pilots enter again. A ticket for fetching builds needs no proof: it can wait in a site's queue for weeks, and every relay has the builds anyway.
`TestUpgradeFromRelease08` passes that moment under load, with pilots of 0.8.

## Copies between stores

I did not make each copy wait for a capability. Repair must work with no leader, and for objects whose writer has long gone, so it would have needed a standing grant, which the store's own token is.
What makes that safe is that copies are only pushed, by the holder, to where the leader's directory places them. A store cannot ask for one. A pushed copy is named by its hash, and never replaces another.
A store that lies can waste room, or take the name of an attempt to come, which then runs again. Demanding the uploader's capability for first copies would not stop that, since a repair can do the same.

## Stolen backups

`key retire --backups` puts a gate in the directory: the public half of a secret that earlier backups lack. Stores then give their copy of the log, which has every later key, only for a pass that is signed with it too.
It refuses until there is a backup from after the rotation. It is not the default, since a routine rotation must not cost an operator the only backup that still exists.
The gate also covers the message by which a leader calls servers to its address. That message was new in this release, and would have let the thief collect servers' tokens without intercepting anything.

What no system can do:

- Tell the thief from an operator who has only that same backup. Both have the same bytes. Shutting out one shuts out the other, so somebody has to decide.
- Take back what the backup held: the names, tasks and settings of its day, and the login's secret.
- Warn a client that has only its file. Every `client.yaml` and join token trusts the authority whose key was stolen, so a thief on the path can pose as a matchmaker. Only new files end that, and so a new grid.

What this one does not: a thief who also has a store reads the log from its disk, since its seal still comes from the authority's key. A matchmaker that is joining with an empty folder can be given a false address too.

## What went wrong

- I took signing to be the whole job. With only that, the leader's own token passes through every regional store, which can show it to a central one. Binding tokens to certificates closed that, at one more signature in each handshake between servers.
- Relays fill in a session's key if it names none, and narrow it to one user for a sighting. Both broke the leader's seal. The first bound no job in the dispatcher's tests, and would have shut out a site whose token a restore had reprieved.
- A cache retries an order for ever, so one whose capability had ended with a retired key would have stalled its jobs. I found that by reading. A retirement now has each cache start again with a snapshot.
- Guarding only the stores left another region's cache as a way to the same output, by file number and size alone.

## What stays open

A capability counts for whoever has it. A user's is for a whole task and a day, so a store that is asked for one output can read that task's others. One for each object would cost the leader 3 µs and about 300 bytes
for every job that is listed, and a store would still be shown those that it is wrongly asked for. Ending it takes a key in each client, which `curl` and 0.8's clients do not have.

A cache or store can hand another a save of any job, and a job that resumes believes it. The cure is for pilots to seal their saves with a key from the binding. [That has since been built](saves-once.md#seals).
