# Tokens: one HMAC key per audience

Release 0.9 adds signatures to these: see [granted rights](granted-rights.md).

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

## The exact rules in release 0.7

Every connection between tess's own programs is encrypted, and every call carries a token, on a local grid too. The exceptions to the token are
`/healthz` and what is below it, `/metrics`, the login exchange and, if switched on, profiles. Two links that never leave a
machine are not encrypted, but under a secret path: a job's `--stream` URLs, and the browser's to `tess web`. An origin reads its archive as `--archive` says, so `http://` there is not encrypted.
Caching has the limits of the encryption between a cache and its readers.

### Servers

`tess admin init` makes the grid's certificate authority. A server gets a certificate for its **role** when it joins, and
callers check the role they meant to reach, so a cache cannot stand in for a matchmaker. Certificates last 90 days, and
servers renew them at each start and after 30 days. A grid that was stopped for longer still starts. The authority lasts 30 years and cannot be changed.

A caller accepts a certificate that is valid by its machine's clock, or by that clock at the caller's start plus the time that has
passed since. So a jump of the clock cuts no running process off. One that was started with its clock behind accepts expired certificates
for as much longer. Tokens expire by the clock of the server that checks them, and a job's capabilities only with its site's token.

A matchmaker's certificate also names its host. For `curl` or a browser, trust the `ca` in `client.yaml`. Prometheus reaches
other servers with `server_name: ROLE.tess`.

### Tokens

A token is claims under an HMAC. There is one key per audience, and a server holds only the keys that it checks.

| Audience | Key held by | Tokens |
|---|---|---|
| control | matchmakers | users, admins, sites, servers |
| relay | matchmakers, relays | pilots' sessions; fetching a build; a cache's question about bound files |
| data | matchmakers, caches, origins, stores | reading one file; one job's checkpoints; reading a task's for a day, for those who may read its outputs |
| store | matchmakers, stores | writing one object; reading one task's objects; receipts |

| Holder | May | Lasts |
|---|---|---|
| user, robot | Submit, add datasets, read the archive's datasets and their groups', control their own tasks, read their group's outputs. | A login: a day. An issued one: a year; a robot's until revoked. |
| admin | All that for every user, and `tess admin`, which also chooses the program of pilots that bring themselves. | Until revoked. |
| site | Start pilots and a factory for that site; with `--only-user`, only for one user's jobs. | Until revoked. |
| pilot | Ask for work and report its own attempts. | A day, renewed while it runs; ends with its site's token. |
| attempt | Read its inputs, and write its own output and checkpoints. The job's program never sees these. | As long as its site's token. What it writes counts only while the attempt is live. |
| server | Join under its name and role, and make that role's calls. | Until it is removed or replaced. |

A session or a capability ends with the token that it was made from: when that is revoked or expires, or its user is banned.
A transfer that has begun may finish.

What this does not cover: whoever controls a pilot's machine can read and falsify the jobs that run there. So can whoever controls a relay, for its region's jobs and stock, whose capabilities end with the relay's token. Whoever controls
a cache or an origin can read the whole archive. Only stores hold the credentials of destinations, and `http://` to one is not encrypted. Stores, regional ones too, and matchmakers are trusted entirely, and so is a backup, which
holds all the keys. It also opens the stores' copy of the log, and so the keys of any later rotation. Removing a server revokes every token issued to it, but not the keys it held: rotate them if it was stolen.

### Logging in

If the ID token lacks the name or the groups, the matchmaker asks the provider's UserInfo with the login's access token, which it does not keep.
With the default `groups_claim`, a token that has no `groups` is read for `wlcg.groups` and then `isMemberOf`. A group's name may be any printable text.
`allow_groups` names groups as the provider does. If the provider's groups nest, write them with their slashes: a dot of a group's own then becomes `%2E`,
so `/cms.higgs` never passes for `/cms/higgs`.

**A name belongs to one account:** the issuer and subject that first log in with it. Any other account with that name is refused.
A name that already has tasks, uploads or an issued token goes to a login only if one of these holds:

- The name is the account's subject, or its verified email address.
- The person's `client.yaml` holds a token of that name, even an expired one.
- An admin has run `tess admin link NAME SUBJECT`. That also moves a name to another account, as after a change of provider.

An account logs in under the name that was last linked to it, so a second link undoes a first. The two names then share bans only if the account has logged in under the first.
If the second name moves to another account, the first stays undone: the login goes by its claim, and gets a name that was once linked to it only by the rules above. With no link, or only those made under 0.5.0,
an account that has one name logs in under it, whatever its claim says now, and one that has several under its claim's.

A name that has been given to a robot is closed to people for good, and no login may be `admin`.

### Revoking and rotating

| To | Run |
|---|---|
| List the issued tokens with their ids (from release 0.5 on), and the accounts that have logged in | `tess admin token list` |
| Refuse one token, and all that was made from it | `tess admin token revoke ID`, or the token itself. An id that is not listed needs `--unlisted`. The one that a matchmaker runs on goes only with `node remove`. |
| Refuse a person altogether: their user's, admin's and `--only-user` tokens, and their account under any name | `tess admin ban USER`; `tess admin unban USER`. `tess cancel` ends their tasks. Nobody can ban themselves, or `admin`. |
| Start signing with a new key | `tess admin key rotate` |
| Refuse all that older keys signed | `tess admin key retire` |

The client sends each change with the directory's epoch, in the header `Tess-Epoch`. At any other epoch it is `aborted`, so a copy that arrives late undoes nothing.

Servers learn of a revocation within a moment, or when they next reach the leader. Between `rotate` and `retire` both keys
work. Servers take the new key, a new certificate and a new token by themselves. `retire` refuses while a
server lacks the new key, if your own token would stop working, or while a job that started before the rotation runs. With `--force`, as for a stolen key,
such jobs run again at no cost in tries. It does not check the rest:

| Before you retire | Otherwise |
|---|---|
| Issue new tokens to admins and robots, and have users log in again. | They are refused. |
| Issue new tokens to sites, and restart their factories, gateways and pilots with them. | A running pilot goes on, but ends if it loses its relays while it is idle, or was cut off from the rotation to the retirement. |
| Issue new tokens to servers, and keep them for the day a disk is lost. | A server with an empty folder cannot join. |
