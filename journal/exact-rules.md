# Exact rules that the manual of 0.9 leaves out

These passages stood in the manual until 0.9, and still held when they were [taken out](manual.md#the-manual-of-09). Each gives a threshold, a mechanism or a rare case that a reader seldom acts on.
They are here as they stood, under the page that now has the shorter account. Nothing keeps them current.

## [operators/archives.md](../docs/operators/archives.md)

While you drain an origin, `tess grid --check` fails until the others have shown that they have its files, which means reading each, unless their archive gives the checksum that the dataset has. It also fails while a folder of the draining origin's files is missing.
The first read of a file with no checksum waits for a draining origin that is reading its copy, but not for one that is down or whose archive gives errors. If its archive hangs, stop it too. If a file was first read during the drain, or that origin has since shown other bytes for it, the check fails until it shows the same bytes, has no copy, or that version of the dataset is removed.

With over two origins, each needs only a share of that 0.2%. One that loses its disk fetches its trees back; a grid's only origin reads every file again. Origins hash the datasets of unfinished tasks first, and then the newest. A file with no adler32 is read at every origin that has it, and at least twice. A dataset with an empty folder is refused without `--skip-empty-folders`.

## [operators/caches.md](../docs/operators/caches.md)

`--size` is that of each `--disk`, or of `--dir` if there is none. Saves and unmerged outputs may take up to three eighths of one disk. If that disk fails or hangs, another takes new saves, the region copies the old ones again, and `tess grid --check` names it. You can add or remove disks at a restart.
A cache does not write under a mount point that `/etc/fstab` lists while nothing is mounted there. It waits for the mount of its `--dir`. It goes on without such a `--disk`, which the check names, or exits if it has no other. Mount that and restart the cache.
When a cache gets its first `--disk`, name its old `--dir` as one too, so that it keeps what it has.

## [operators/monitoring.md](../docs/operators/monitoring.md)

The report covers the period from its first work to its last, and the page's Report tab draws the same. Each moment is shared among the lent cores, so the causes add up to the time taken.
An empty core is put down to whatever keeps the unfinished jobs from using it, and a drained one is not counted. `tess why TASK` does the like for a task that has ended, by sharing each moment among its unfinished jobs.

- A wait for data is put down to the origin if the link is far from full, fetches wait longer at the origin than for the link, or the origin is nearer to its own stated rate.
  That is unless another region gets that origin's data much faster. An origin is also named as the limit if it sent all that it could while copies between regions filled the links. So state links' rates in the [layout](../docs/operators/layout.md), or a slow origin will look like a slow link.
- Slow reads are put down to a site's link if another site reads the same caches much faster, and otherwise to the caches.
- The bound is for the cores that were lent and the jobs' lengths on the machines that they had. It leaves out caches, origins and uploads.

The grid keeps the newest 200,000 tasks, and 600 days of periods: by the minute for ten hours of work, by ten minutes for four days, and by the hour for 25. A failover loses about a quarter of a lease, which shows as `unrecorded`.

It also says how far the unchanged model is from the real night. Distrust the gains if that is far: in [three trials](what-to-buy.md) they were out by 5 to 13 points, which is far more than that error. The grid does not keep which files were warm, which columns were read or each pilot's shape, so the export infers or averages those.
Rates that the layout lacks can be put in `night/topology.json`.

## [operators/recovery.md](../docs/operators/recovery.md)

The records of old tasks' jobs lie on the stores with their outputs, and are in no backup. A backup that `key retire --backups` has shut out cannot be used. `--backup-only` too needs every store to answer or to be named, since it reads the log for later bans.
After a restore without the log, a name of a dataset or software can at first gain only one version a second. Logins' names, datasets' readers and times from `tess keep` are as in the furthest log that could be read.

## [operators/storage.md](../docs/operators/storage.md)

A plain check reads only stores of up to 1 GiB, and names the others. `tess store init` is also needed for files that you have moved off a disk of their own. A region with one store sends two copies of each output to the centre.

Nothing is delivered to a folder without the file `.tess-destination` at its top. The stores make it at the first delivery, if they agree on the folder. They also remember each mount below the top that a delivery has crossed, such as a group's own disk, and deliveries wait while that, or one that `/etc/fstab` lists, is unmounted. If you take such a disk away for good, take its line out of `/etc/fstab`, and `touch` the same file there.
After a move, the stores look for a missing output at each former `url`, with the credentials that it had. Open deliveries go through all their jobs again at the new `url`.

## [operators/upgrading.md](../docs/operators/upgrading.md)

Servers of 0.8 share the keys that make tokens. The grid stops honouring those by itself, ten minutes after its last server is upgraded or removed, once the jobs from before that have ended.

## [operators/users.md](../docs/operators/users.md)

It uses PKCE if the provider offers that. Claims that the ID token lacks come from the provider's UserInfo. If that fails, the login fails too,
unless only groups are lacking and the layout makes no use of them: `allow_groups` has `"*"`, and there is neither a `groups_claim` nor a `groups` list.

CILogon needs `scopes: [org.cilogon.userinfo]` and a `client_secret`. That secret goes to the provider in the form or by Basic authentication, whichever it takes. It stays with the matchmakers: `tess admin layout` prints `(hidden)` in its place, and applying that keeps it. The leader then asks the provider on behalf of `tess login`, and begins at most 5 logins a second after a burst of 100.

A name belongs to the first account that logs in with it. If it already has tasks or an issued token, the person must prove that it is theirs:
it must be their subject or verified email address, or their `client.yaml` must hold a token of that name, even an expired one.
Otherwise, and when you change providers, give it to them with `tess admin link NAME SUBJECT`. That ends the logins of any other account that had the name.
If an account has chosen a name for itself, `token issue` refuses that name until you have linked the two, since the token's holder would share the account's tasks.

Both keys work until `retire`. It refuses while a server, a running job, or a living pilot, factory or gateway needs the old one, and names them. It also waits for a region that is cut off. `--force` runs such jobs again, and shuts the rest out.

| Holder | After `rotate` |
|---|---|
| A server | Takes the new key by itself, but needs a new token to join with an empty folder. |
| A pilot, factory or gateway | Renews its token, with the same id, and replaces the file that `--join @FILE` or `join` names. It stays on the old key, and logs why, if it cannot write that file's folder, was given no file, or has a `pilot.token_file` elsewhere. |
| A person, a robot, a site of which nothing runs, or anything of release 0.8 | Needs a new token or login. `token list` shows each token's `KEY`. |

`key retire --backups` revokes every renewed token, since the thief could have renewed one. The thief still has the grid's authority, which every `client.yaml` and join token trusts.
