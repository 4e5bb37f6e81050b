# Sites renew their tokens, and changes leave a trail

## The problem

A model that followed the manual's example of a rotation shut out all four of its sites, and `grid --check` still said `ok`. `key retire` looked only at running jobs,
so an idle pilot did not count, and every site had to be sent a new token by hand. No record said who had drained a site or changed the layout.

## Options for the tokens

None but the last was built.

| Option | Against |
|---|---|
| Only refuse while a living pilot has the old key | It ends the accident, and leaves 150 sites to be written to. |
| Know sites' tokens by a hash in the list, so that they outlive any key | Nothing would need renewing, even in a queued batch script. But `retire` would no longer refuse all that the old key signed. |
| A new id at each renewal | Revoking a token would have to follow a chain, and `--reuse` would lose a site's work at each rotation. |
| **The same claims and id under the new key** | Chosen. Whoever has a stolen backup could renew a forged token, so `retire --backups` revokes every token that was ever renewed. |

The essay is in `internal/control/registry/rotation.go`. One rule replaces a list of cases: **a holder uses a renewed token only once it has kept it.**
A read-only file, a token on the command line and a `pilot.token_file` elsewhere all leave it calling with the old key, which is all that `retire` looks at.

## What I had missed

- A capability carries the key of its pilot's session, so a job bound after the rotation can still need the old key. The log does not have that.
  The pilot now says the oldest key that its attempts need, in each request, so a new leader learns it too.
- A factory's queued pilots have the old token in their scripts. Withdrawing them would lose their places, so the retirement waits for them.
- A holder that could not keep a token asked for one all the same, so `token list` showed the new key for a site that had only the old. With its pilots between runs, nothing then warned the admin.
  It now tries its file first. Copies of a token on machines that are off still look renewed.
- A new leader has heard nobody. It answers "unavailable" for a lease, which makes tests that retire a key on a fresh grid with the default lease a minute longer.

## Measured

Two runs on one busy machine had 24 pilots on two shared token files, a lease of 6 s and 2,400 jobs of 0.7 s. Each had two rotations and two downtimes, and the leader was killed after each of those four.
A plain `retire` passed 7 s after each leader's restart. No pilot was shut out, no job ran twice, and every output was right.

## What stays open

- A factory whose cycle is longer than a lease can be missed just after an election. It is shut out only if it had not renewed by then.
- Every pilot calls the leader once, within a quarter of a lease, and backs off if that fails. One write to the log serves a whole site. This was not tried with more than 24 pilots.
- `restore --backup-only` to before a rotation loses the new key, and so the renewed tokens.

## The admin's log

An interceptor that wrote a line after each call was the short way, but a failover between the change and the line loses the line. So the act is a field of the command that makes the change.
A request that changes nothing, as a repeat does, leaves none. Sites can write acts too, so theirs have a ring of their own.
Changes that need no leader (`quorum lost`, `restore`) and an admin's work on users' tasks and datasets are not in it. While a matchmaker of 0.8 remains, acts go only to the leader's own log.
