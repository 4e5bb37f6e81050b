# Locks on folders that machines share

## The problem

A factory gives all its pilots the same `--dir`. On a shared file system two of them worked in `tess-work/cells/1` at once, and 7 of 8 jobs committed another's output.
An independent model tester showed that with two `bindfs` mounts of one folder, which stand for two machines. The pilot locked a folder, and neither NFS nor Lustre passes a lock on a folder to the server.

Locks on files are little better. Lustre's `localflock` makes them local and `noflock` refuses them (`mount.lustre(8)`), and NFS can be mounted with local locks too.

| Who | Locked | If the lock is local |
|---|---|---|
| Pilot | Its folder | Wrong results |
| Each server, the factory, `init`, `restore`, `tess up` | `DIR/lock`, with Pebble's own lock under that | Two processes write one database |
| `tess get` | `.tess-task`, and went on if there were no locks | Two tasks' outputs in one folder |
| The `local` back end | A pilot's log | Nothing: it also compares the process's start time |
| `execfile` | A file that it has just written | Nothing: only this machine's processes matter |
| The client's and the gateway's caches | Nothing | Nothing: files are renamed into place whole |

## Options

| | Verdict |
|---|---|
| Refuse shared file systems | Supercomputers' workers have no other disk. |
| A unique folder only where the disk is not local | Two paths through the code, and killed pilots' folders stay for good. |
| Read the mount's options to see whether locks are global | Each file system spells them differently, and the other machine's mount may differ. |
| Remove what has an old date | A suspended pilot wakes among half of its files, and its job may exit 0. |
| **A unique folder for each pilot, and a mark that is renamed** | Chosen. |

## The choice

A holder takes the kernel's lock, and leaves an empty file whose name has its host, the time and the *place* of that lock: `local` for a disk that only one kernel can mount, and otherwise the boot id and the device.
The boot id alone would not do, since two mounts on one machine need not share locks. Nor would a look at the newcomer's own disk: a file server sees its exported disk as local.

From the same place a free lock proves death, so a restart is as quick as ever. From another place the mark is a compare-and-swap. The holder renames it at each beat, a successor unlinks it by its last name, and only one can succeed.
So clocks decide only when to try, and a wrong guess costs time:

| | Beats | Gives way after | A holder that was only paused |
|---|---|---|---|
| Pilot | 5 min | An hour | Renames its mark before each save and result leaves, and exits if it cannot. |
| `get` | 2 s | 10 s | Does so before it writes the manifest. |
| Server or factory | 3 s | 15 s, to the same host name only | Stops at its next beat. |

A server cannot ask before each write, so another host is refused until somebody removes the mark. The same host name with another place is nearly always the same machine after a restart.
Two machines with one name, local locks, one folder and a pause of 15 s could still write together for an instant.

On a local disk nothing beats and nothing is renamed. A new pilot looks at 100 folders at most, or 10,000 pilots that start together would make 10^8 calls.

## What was not tried

No real NFS or Lustre was at hand. The tests use `bindfs`, and locks that are dropped on purpose. The design assumes only that `mkdir`, `rmdir`, `rename` and `unlink` are decided by the server.

## The exact rules in release 0.7

One process at a time uses a server's or a factory's folder, even on a shared file system. If it was killed there, the same machine takes the folder over within 15 s.
Another machine is refused, and is told which file to remove once you are sure that the first has ended.
