# A merge is one task whose jobs wait for each other

## The problem

`tess merge` must print one task id, run as a tree, and survive the user logging out and the leader dying. A job's inputs must be
catalogue entries with a size and hash, but a commit logs only the hash of its manifest.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| The client submits a task for each level | Several ids, and the merge stops with the client. |
| Commits carry their manifests, and the machine links parts by itself | Every job's commit grows with its files, up to 100,000 of them, for a feature that few use. |
| **Jobs start blocked; the leader fetches the parts' manifests from the stores and logs the inputs** | Costs nothing outside merges. It works from the queue's state alone, so a new leader carries on. |

I first meant to look up the bottom level's parts during the request. Blocking that level too left one code path, and a request that reads
a single manifest, to catch a misspelt name.

On a busy local grid with 16 slots, a merge of 3,000 outputs in two variations was accepted in 0.02 s and its 202 jobs were done 1.6 s later.
Parts keep their order, so `cat` works as well as `hadd`. The tests use that, since a wrong or missing part then shows in the result.
