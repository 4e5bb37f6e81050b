# Datasets that a group keeps

An independent model tester, working as a physicist would, found that a colleague could not add a version of a skim, that no other group could be let in,
and that a dataset could hold the outputs of one task only.

## Who owns a name

| Option | Outcome |
|---|---|
| Every group of whoever adds it | Rejected on paper. Everyone is in the collaboration's own group, so 4,000 people could change what a bare `data` means. |
| A record for each name, beside its versions | Rejected on paper. Giving a name to a group would open, or let colleagues share, a version that was private. |
| **Each version has its group and readers, and the next inherits them** | `share` changes only the versions that the caller owns. Old commands in the log have no group, and so apply as they did. |

Whoever may read a task may make a dataset of it and share that. This gives away nothing that fetching and uploading did not.

## Extending

A version never changes, so `--extend` makes a new one with the old one's entries, which stay warm. Three things could make it silently wrong.

| Danger | Answer |
|---|---|
| Two colleagues extend at once, and the second drops the first one's files | The request names the version that it builds on, the log refuses it if that is no longer the newest, and the client starts again. |
| A task is run again over a grown dataset, and added beside the first | Refused if two tasks read one path with the same labels. Entries would not do, since a file that is added again may get another. |
| `--glob` is forgotten, and cut flows join the skim | The version keeps its pattern. |

My first plan had the leader choose the base under a lock. A request that is repeated after a lost answer would then find its own result as the base, and be refused for having a task twice.

Only the tasks' direct inputs are compared. Two tasks over two different skims of the same events pass.

Members of several tasks are named `TASK.JOB/NAME`. The old order, by the place of the first slash, would have put `61.0` before `53.10`. It now compares the task first, which no name in an old log has.

## The exact rules in release 0.7

A new version has the group and the `--with` readers of the one before. `share` covers the versions that you or your groups own, or just `NAME@VERSION`.
The outputs of several tasks are named `TASK.JOB/NAME`, and keep their samples and labels. Colleagues may extend a dataset at the same time.
