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

## The exact rules in release 0.7

A task file has the options as keys, and `command`. Paths to send are relative to the file. Options on the command line
replace the file's, or add to them if they may repeat. `jobs` lists jobs one by one, in place of `dataset` or `count`.
An input is named as `dataset show --files` lists it. It is looked for in any `dataset` that the task names, then in the archive, then
among uploads and outputs. If two datasets have it, write `NAME@VERSION:PATH`.
A job has the dataset that holds its inputs, and their labels. A file of the archive counts as in a dataset only if the task names that.
A job with inputs of several has all their names, as in `calib,data` or `@archive,calib`, and cannot use `{dataset}`. Uploads that every job reads beside paths of the archive give no name.
If some jobs read from `data` and others, with the same labels, from `calib` as well, `tess merge` is refused: it cannot tell side files from another sample. So name the samples in `dataset`, and leave side files out of it.

A listed job's `require` adds to the task's, while that of a retry or a merge replaces it; `--require arch=any` leaves none. With `each`, every listed job must use the label.
