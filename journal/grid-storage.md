# Reaching grid storage

An independent model tester, working as an operator would, could not read an archive that wants a certificate, and found four mismatches with real servers.

## Certificates and tokens

Origins and destinations share one client. A server judges a connection by the certificate that it began with, so reading a proxy at each handshake is not enough: kept connections
would go on under the old one. The client makes a new transport when the file changes, and keeps the old while the file is half written. The test replaces the proxy with a stranger's, and real XRootD then refuses it at once.

The OAuth library's own cache renews a token seconds before it expires, and so makes any outage of the provider an outage of the archive. Ours renews at half life, in the background.
In virtual time, with tokens of an hour, reads went on for the 59 minutes that the last token had left.

`gsi` was not built. It is a handshake of several rounds with ciphers of its own, and only listings and proofs of absence need it. Against real XRootD with `gsi` alone, files are read, and a folder is refused with that cause.

## Redirects

| Option | Outcome |
|---|---|
| Go's rule: no token to another host | A data server answers 403 unless the manager copies the token into the URL. |
| Always send it | Rejected on paper: it reaches login pages, and signed URLs would carry two credentials. |
| Send it after a 401 or 403 | Rejected on paper: each read takes two requests. |
| **Send it over https, to an unsigned URL with the same file name** | Real XRootD with SciTokens behind a stand-in manager went from 403 to a finished job. |

That stand-in speaks no xroot, so listing a folder through it needs `?xroot-port=` with the real manager's port. I had expected the token alone to be enough.

## Busy servers

One 503 undid a whole listing, on WebDAV as on S3. Each request is now tried four times. A stand-in that refuses one page in 15 never listed its 20 pages before, and does now.
The same loop asks again when a door hangs up after minutes of silence.

## Tape

The origin already told caches that a file had stalled, and the planner then ordered further files ([why](slow-archives.md)). So a wait before each read was all that bulk recall needed.

| Option | Outcome |
|---|---|
| Read first, and turn to the API if that stalls | Rejected on paper. The read itself starts a recall of one file. |
| **Ask where files are first**, in shared requests, and remember it for a minute | A file on disk costs one more round trip a minute, and only at a site that has the API. |
| Recall a whole dataset at submission | Not built. It would order the tapes best, but needs to know the size of the site's disk buffer. |

On a local grid, with a mock whose recalls take 70 s, 100 jobs over 2,500 files made 5 requests, read no file early, and took 243 s, with every output right. One run.
That is three rounds where one could do: the planner awaits 1,000 of a user's files at a time. While nothing else ran, `tess grid --check` said that jobs were waiting for inputs.

The API never fails a read, since a door may recall by itself for a client that may not use the API.

## Rucio

| Option | Outcome |
|---|---|
| The user's client asks | Rejected on paper. Each user needs a login, and would have to know how each origin's root maps to replicas' URLs. |
| **Each origin asks about its own storage element, and the leader joins the answers** | One setting for each origin. An origin that is down does not stop a dataset that the others hold whole. |

Rucio's server sends its status before it has made the list, so a list that breaks between two lines can look whole. The count is therefore a request of its own.
Its source shows that this count has a file once for each dataset of a container that holds it, so it is compared with the lines, and not with the distinct files.

Against the mock, on a machine at a load of about 60 on 32 cores, `dataset add` took 0.06 s for 10 files, 1.1 s for 30,000 and 10.9 s for 300,000. One run each.

The mocks follow Rucio's server at 689a1f4df, dCache's `StageResources`, and the tape clients of XRootD and gfal2.

## The exact rules in release 0.7

Each file can be renewed in place, and credentials are looked for nowhere else. An origin refuses a bad file at start. If a credential lapses later, jobs wait, and `tess grid --check` gives the cause.
An OAuth token is renewed at half of its life, so the provider may be down for the rest.
A token follows a redirect to another host only over https, and only to an unsigned URL with the same file name.

XRootD's own protocol takes certificates only through `gsi`, which tess lacks. So with a certificate alone, XRootD's files can be named or taken from Rucio, but its folders cannot be added, and jobs wait for a file that is missing.

### Tape

If the server announces the WLCG Tape REST API at `/.well-known/wlcg-tape-rest-api`, the origin asks where each file is before it reads it.
It gathers those on tape for up to 30 s, recalls them in one request, and sends each as it arrives. `tess why` names the wait, and `tess_origin_recalling_files` counts the files.
`tess grid --check` only warns of a grid that waits for tape, until a recall has taken a day.

About 1,000 of one user's files are recalled at a time, so a larger dataset takes several rounds. Recalls are never cancelled, and files stay on disk for the site's default time.
If the API fails, `tess grid --check` says so, and files are asked for as if they were on disk. An S3 object in an archival class is never restored: jobs wait, and the check names it.

### Rucio

| Further key | Meaning | Default |
|---|---|---|
| `auth_url` | Where a certificate logs in | `url` |
| `vo` | For a server that has several | None |
| `prefix` | The part of a replica's path that leads to the archive's root | The path in `--archive`'s URL |
| `cert`, `oauth` or `credentials`; `ca` | As above | The archive's `cert` and `ca` |

`tess dataset add` takes one or more datasets, containers or files, with at most 2M files together. It keeps Rucio's sizes and adler32s, and takes an open dataset as it is then.
It is refused unless the list agrees with Rucio's own count, and every file has an available replica at an origin that answers. Caches try replicas on disk before those on tape.
