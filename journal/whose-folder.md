# Whose folder it is

## The problem

A move or `tess admin verify` opens every delivery again. Users clear folders and reuse them, so two deliveries may name one folder, and whichever was opened first got it.
Three patches ([8350 and 8352](bugs/8350-8352-a-task-with-no-folder-joined-a-reading.md)) tuned that order: only copies first, then those with a mark, then the newest. Testers found [three more cases](bugs/8473-8472-8354-a-reading-gave-a-folder-away.md) that each order gets wrong.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| One more order | The log cannot know that a user has moved an old folder back, or that the last owner has been removed. |
| Have `verify` and the leader ask the storage, and then open the owner first | One destination that is down would hold up the moves of all, and `verify` would have to wait within one call. |
| Only the marks decide | After a move from storage that has died there is no mark, so every reused folder would stop. |
| Only the log decides, by the time of the latest claim | Release 0.9 logged no such time. |
| **Open them all, and let each ask: the mark here, the mark where it came from, and then the log** | Chosen. Waiting is what a delivery does anyway, and the order plays no part. |

`delivery/owners.go` has the rule. A delivery that the log does not show as the last owner *yields*: it never makes a mark on the log's word, and keeps nobody out of the folder.
One that never had its folder always yields. The log's refusal of two open deliveries to one folder no longer covers those, so the leader lets only one claim at a folder run at a time.

## Cost

A reading makes one more look for each delivery that yields, and up to two more for each that has moved. If the old storage hangs, each task that the copy lacks waits for that look to fail.

## What is left

Where release 0.9 delivered two tasks to one folder, and no mark can be found at either url, both stop and say so. Their owners export the one that they want.
