# Who has a say in a file's hash

## The problem

A file with no checksum is whatever its copies agree on. Bugs [6101](bugs/6101-drain-judges-a-file-as-unread.md), [6102](bugs/6102-drain-passes-while-disk-is-away.md) and [6103](bugs/6103-origin-skips-a-mirror.md) each let a copy go unheard, and then remembered the outcome as agreement.
Four places each had their own idea of which answers count.

## The rules

1. An origin has these bytes, surely has no good copy, or cannot tell. A missing folder is the last where the catalogue expects the file, and wherever it may hide the last good copy ([8391](bugs/8391-drain-forgets-that-files-move.md)).
2. The leader decides who is awaited at the moment when it is given the hash, and logs with the hash who had no say.
3. A drain's verdict is kept under all that it rests on, and a search that began before those grounds changed does not pass.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| How does the leader know who was heard? | The origin always asks it whom to compare with. | One more call for every file on a grid with one origin, and a mirror that lists the file during the reading is still missed. |
| | The leader remembers the answers that it passed on. | It would hold origins of 0.9 to the rule too. But it needs a table with an expiry, and every election would waste the readings under way. |
| | **The origin sends the answers back with the hash.** | No state and no further call. A hash that comes without answers is taken, with all other origins logged as left out, since its sender cannot be made to compare. |
| How does a search learn of a first read? | Only key its verdicts by the hash. | The tester tried it: the search that is under way still allows the removal. |
| | Keep a list of such files, and judge them before passing. | A second way through the comparison, with a list that has no bound. |
| | **Note when each origin was last left out.** | One time for each origin. A leaver that answers is no longer logged as left out, so a sound drain is not held up. |
| Is a missing folder ever an answer? | Never. | An archive that has other files than the first would be asked about each of those for ever, and could not be drained. |
| | **Where the file was never seen, and was seen elsewhere.** | The rule that listings already follow. |

## What is left

An origin that joins with its disk away, and has never listed a file, is taken to have no copy of it until the next leader asks. Within one XRootD cluster, a data server whose copy cannot be read has no say.
