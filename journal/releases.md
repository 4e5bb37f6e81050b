# How a pilot gets its program

## The problem

An independent model tester who set up sites found that each one without a shared folder had to install `tess`, and that an upgrade meant asking every admin.
The program is 111 MB, or 43 MB gzipped. A region of 35,000 slots has about 1,100 machines of 32 cores.

## Options

| Source | Verdict |
|---|---|
| A web address that the operator gives | Least code. But workers behind a gateway reach only the grid, and the region's link would carry 47 GB that the planner does not know of. Not built. |
| The matchmakers, or the stores | The same bytes on the link. Not built. |
| The batch system's own file transfer | Slurm, Kubernetes and EC2 each differ, or have none. Not built. |
| The caches | They serve sealed blocks, which takes `tess` to read. |
| **The relays, which fetch from the stores** | Chosen. Every worker reaches them, also through a gateway. The link carries 43 MB for each relay and build. |

That puts bulk on servers that had carried only polls. If a whole region started at once, two relays with 10 Gb/s each would need 19 s, by arithmetic; we have not run that.

The hash travels in the script, so neither a relay nor a machine's cached copy is trusted. The script could have skipped the certificate and the token, which would also have allowed `wget`. We kept both, since a relay
would otherwise send 43 MB to anybody. The site's own token would not do: relays cannot check it, and on EC2 jobs may read the script.

The rollout is in the registry's state and not in `grid.yaml`, so applying an old layout does not undo it, and not in the directory, which every server is sent.

## Tried

On a local grid, adding builds for both processors took 7.6 s, nearly all of it CPU. A task of 60 jobs then ran through three releases: one that panics, which `grid --check` quoted; release 0.6; and this one, after a drain. All 60 committed.

At first a relay read its copy only once a lease. After the copy was damaged, four pilots in a row failed. A script's second try now makes the relay read it again.

## Left out

- Running pilots are not replaced. Draining the site does that, and loses no work.
- `remove` frees nothing on the stores, which delete only on the queue's tombstones. Fifty releases for two processors take under 9 GB, with their second copies.
- A factory offers both processors until a pilot has joined, whichever its release has.

## The exact rules in release 0.7

Each pilot's script then fetches the build for its processor from one of the region's relays, and runs it only if its SHA-256 is the one
that the script carries. Workers need `sh`, `curl` 7.49 or later, `gzip` and the usual file tools, such as `sha256sum`. The fetch comes after `pilot.setup`, counts
against `pilot.time`, and goes through `pilot.proxy` or `HTTPS_PROXY`. To exempt it from the latter, list `relay.tess` in `NO_PROXY`.

Upgrade the servers first. A release's name is yours to choose. It can gain a processor, but its builds never change.

A factory follows within a cycle, and replaces the pilots that still wait in the site's queue. Running pilots keep their build until they end. To
replace those sooner, drain the site and resume it once they have left. A release whose pilots cannot start loses no job: the site pauses, and `tess grid --check` gives the cause.

### Where builds are kept

| Where | Until |
|---|---|
| On the stores, gzipped, about 45 MB each | For good, even after `remove`. If all copies are lost, add the same file again. A grid lists at most 32 releases. |
| In each relay's folder, under `builds` | It has gone unused for a week, and another is fetched. A relay replaces a damaged copy, and serves a whole one even while it is cut off. |
| On each worker, in `tess-builds-UID` under `TMPDIR` or `/tmp` | Likewise. Pilots of one account share the copy. That folder must allow programs to run; `pilot.setup` can export another `TMPDIR`. |

The script carries a token that can only fetch builds, and that is revoked with the site's own. Whoever has an admin's token chooses the program that such sites run,
