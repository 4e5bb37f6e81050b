# 8931: a dataset of friends lacks the file of an input with no events

**Found by** the model that tested [the fix of 8801](8800-8802-takers-of-files-with-no-columns.md), which caused it. **Open.** That fix stays, since the old bug lost events in silence, and this one is a refusal at submission.

**How it shows.** A function returns `[]` for an input with no events, and its task becomes a dataset. As a friend, that is refused with "no output was made from" the input. Release 0.9 took it, and `--friend NAME=task:N` still does.

**Cause.** The job leaves `NAME.empty`, and a dataset that has other files leaves that out (`userapi/empty.go`).

| Way that was weighed | What goes wrong |
|---|---|
| Keep stand-ins in the dataset, and have each taker leave them out | `tess://` lists them, so pandas takes its columns from one ([8930](8930-a-dataset-of-samples-mixed-empty-files.md)). |
| Fetch them from the dataset's tasks when it is a friend | They have no ids yet, so such a task would have to start as a chain does. This may be right, and was not built. |

**Test.** `known-issues/others/8931-dataset-of-friends-lacks-empty-files.py`.
