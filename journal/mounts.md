# Mounts are shown whole

## The problem

Pilots hid their folder and token inside a `--mount`. A cover is dropped by the kernel when its file is replaced, so the folders around a secret were rebuilt entry by entry, and an account's pilots kept rosters to find each other's folders.
That took about 1,100 lines, and five bugs stayed open. Jobs saw a secret that was replaced or a pilot that started late (602, 612). They missed a folder that the site published, and committed without it (2205).
They were restarted by links that they never used (2201), and waited for disks that they never touched (2087). Each of the last three came from a fix of another.

## Options

| | Verdict |
|---|---|
| Mend the views | They cannot be both closed to new secrets and open to new data. |
| An overlay with whiteouts | Tried earlier: it gave the old bytes of renewed files. |
| Random names under a folder of mode 0300 | An independent model tester found that a nested user namespace lists it, unless it belongs to a second group of the account. Accounts with one group would lose Apptainer and `tess.map`'s view, it does nothing for tokens, and `rm -r` fails on it. Not built. |
| Refuse every secret in a mount | Simplest, but it refuses `tess up --dir grid --mount $PWD`, which is what people type. |
| **Refuse, but cover a hidden folder that holds `--dir`** | Chosen. |

Such a cover holds because the pilot works in that folder: it is never empty, so it cannot be removed or renamed over. The kernel also drops a mount whose folder a file server fails to confirm, so the cover is used only on local disks.
The operator must name the folder with `--hide`. To cover `--dir` unasked would bring back 612, since pilots with different folders in one mount would each hide only their own.
A root pilot needs neither: its jobs are `nobody`, and its folder has mode 0700.

## What it costs

- Sites with a token, or an ordinary account's `--dir`, inside a mount must change their layout. The refusal says how.
- The rosters hid, in part, a pilot that worked inside *another* pilot's mount and had no such mount itself. Its token was never hidden there. That layout is now [refused](#pilots-whose-mounts-disagree).
- A secret deeper in `/etc` than the top, or in `/usr`, is refused, even if its permissions would keep jobs out today.

## Pilots whose mounts disagree

A pilot that knows only its own secrets lets its jobs read another's (612). To hide those needs the views again, but to refuse needs only a look at the start.

| How pilots meet | Verdict |
|---|---|
| A roster in `/tmp`, as before | It is cleaned away, outlives killed pilots, and names disks that may hang. |
| An abstract socket each | A paused pilot does not answer, and a job could pose as a pilot. |
| The tracer refuses to open such folders | A job may ask not to be traced. |
| **An unnamed file that each keeps open, read through `/proc`** | Chosen, in 90 lines. It ends with its pilot, waits for nothing, and only the account's processes with the same mounts count, which leaves out jobs. |

Each writes its plan and its secrets before it reads the others', so of two that start together at least one is refused. The later is refused whichever side it is on, since the earlier has running jobs.
Tokens are now covered, which they never were. Pilots on other machines are not, as before; nor are those in other mount namespaces or of 0.6.0, what a pilot that has ended has left, or `--cvmfs` folders. Root pilots need none of this.

## Views that remain

`/etc` is still rebuilt when a secret lies directly in it; a plain cover would show an `/etc/tess` that is replaced. Software whose path does not exist needs a mount point, so one folder is rebuilt for it.
A root pilot's `--mount` of mode 0700 is rebuilt so that `nobody` can enter. We first meant to refuse that, but `mktemp -d` makes such folders. In these three a running job does not see entries that are added later.

In the last two that could still be 2205: a link deeper in the mount is pointed to a new folder. To spoil a run at each new entry would fail sound work beside busy scratch folders.
So the supervisor keeps the host's folder open, has the tracer report missed names, and spoils only a run that misses one which the host has. Only those sandboxes pay for tracing names.
An untraced run is [judged by the new names](bugs/2205-relinked-file-is-missing.md) that the folder has gained.

## Result

The scripts of 2087, 2201 and 2205 pass with their layouts unchanged, and the pilots of 602 and 612 are refused.

## The exact rules in release 0.7

A mount is shown whole, and jobs see what changes in it as the host does. So the pilot refuses to start if a `--mount`, a `--cvmfs` folder or a system folder holds
its `--dir`, its `@FILE` token or a `--hide`. If a link comes to lead there later, it builds no sandbox until that is put right.

Jobs read anything else in a mount that the account can. So a pilot also refuses to start if its mounts hold the folder, token or `--hide` of a running pilot of the same account, or that one's mounts hold its own.
It cannot see pilots on other machines or in containers: give all of an account's pilots the same `--dir`, or keep the others' out of every mount.
The folder of a root pilot is closed to jobs, and may lie anywhere. `/etc/tess`, and a token or `--hide` directly in `/etc`, are left out of `/etc`.
A factory gives its own folder and token to its pilots as `--hide`, which matters only on workers that have those paths.

Three kinds of folder are shown with the entries that they had when the job's sandbox was built: `/etc` if something is left out of it, the one in which software needs a new path,
and a `--mount` of a root pilot that `nobody` may not enter, as from `mktemp -d`. The last must be on the disk of `--dir` and have at most 1,000 entries; `chmod o+rx` has it shown whole.
In those two, a traced job that looks for an entry which was added later runs again, and looking up names is a little slower.
