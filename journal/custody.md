# Custody ends at a verified delivery

## The problem

With `--drop-copies` a destination has the only copy of an output. Release 0.8 tried to keep operators from stranding such copies. Before it took a new `url`, a shorter list
of `stores` or a store's drain, it paused all deliveries and had the stores look at the folders. It had 24 s, so it looked at samples, and it had to guess whether a missing file had been
deleted by its owner, lay on an unmounted disk, or had not been copied.

A model reviewer counted 40 bugs here, all since release 0.7, of which 20 were found while testing the fix of another. Two were open, and they pull in opposite directions:
[4953](bugs/4953-copy-that-was-cut-short.md) let a short copy pass, and [4970](bugs/4970-deleted-job-keeps-a-faulty-store.md) refused a sound change for ever.
Even a perfect look would have held only until the operator's next `rm`.

## Options

| Option | Verdict |
|---|---|
| Verify every file before `apply` succeeds | It ends 4953, and not 4970. A change of the layout would wait days for petabytes, with deliveries paused, and for ever for storage that has died. Not built. |
| Forget an output once it is dropped, and give only its address | The least code, but `get` and chains on such tasks would stop working, and grids of 0.8 rely on them. Not built. |
| Refuse a new `url` until the operator states that all has been copied | No guess, but a wrong statement strands the outputs just as before, and the documented move would need one more step. Not built. |
| **Accept every move, remember the former addresses, and verify on request** | Chosen. |

The chosen rule makes a move harmless instead of checking it. The registry keeps each former `url` of a destination with its credentials. A store that does not find an output whole at the present one tries those.
So no change of `url` can make an output unreadable, and there is nothing for `apply` to look at. Only retiring the old storage can lose one, which no check inside tess could prevent.

`tess admin verify` needed no machinery. A delivery already reads back each file that is there, copies what is missing, and logs a bit for each job with the `url` at which it was done.
The command opens again those deliveries that were last done at another `url`. That makes it resumable, and it finishes a short copy by itself, since a dropped output is read from its former address.

A former address can only help: the verdict "changed or removed" is that of the present one. Otherwise a retired server would keep readers of a really deleted file waiting for ever.
The price is that an output which the new place lacks is reported as missing while the old place is down. That is a refusal with the cause, and passes when it returns.

We kept the one guard that rests on tess's own state: a layout may not drop the name of a destination that has only copies, or its last store.
We also kept the marks and the memory of mounts. They stop tess from *writing* under an empty mount point, and so from dropping its own copies wrongly, which is within its custody.

## Manifests

A retry replaced `manifest.json`. No kind of storage offers that safely against a request that arrives late, so each had its own way round: hidden names on WebDAV, a detour to the data server on XRootD,
and a condition on S3. A cluster that signs its redirects could still lose the manifest (3127). Now nothing at a destination is replaced, and `Replace` is gone from all three.

| Naming | Verdict |
|---|---|
| The first is `manifest.json`, and later ones are numbered | After the commonest retry, that of a failed task, the plain name would be stale. |
| `manifest.json` only when every job has committed | It is never stale, but a task with `--skip-failed` would succeed and have none. |
| **`manifest.json` when the task is done; otherwise, or if that is taken, `manifest-N.json`** | Chosen. It is stale only after a retry of skipped jobs, and then it says `"complete": false` and names them, as it did. |

N is the number of committed jobs, which the store counts in the manifest itself. A paused store's late write can then only add an older manifest under an older name.
A manifest that is already there stands if it lists the same files. That is stricter than 0.8, which compared only counts after a retry, and lets a folder of an older release pass though its manifest has fewer fields.

What is left of 3127 is XRootD's own behaviour towards every client: its move checks for the target and then renames. [The attempts](bugs/3127-xrootd-move-overwrites.md) to get round that failed, and no client can.

## Folders within folders

The log refuses two *open* deliveries whose names could meet, so a later task could be delivered into job 2's folder of an earlier one. An index of all folders ever delivered would grow with uptime, and would not know what users have deleted.
The folder's own mark is the fact: a store now looks for one in each folder above before it begins. That costs one small read for each level, once for each delivery, all at once.

## Cost

A read of a dropped output costs nothing more until its destination has moved. From then on it costs one look for each file of the job. `apply` and a drain no longer wait up to 24 s and 16 s, and no longer pause deliveries.
