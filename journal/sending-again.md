# A bundle records where its files came from

## The problem

`retry --send PATH` must replace the right file, and every copy of it, or the job commits with old code. A bundle had only names, so the client inferred the rest from
the command's words, equal contents and dates, and what lay in the local folders. Each fix added a tie-break, and many sound retries were refused.

## The choice

Each entry has the full path that it was read from: a field of the index, or a PAX record in a small bundle. Older pilots ignore both, and neither counts in the bundle's identity.
The path is recorded as it was named, and resolved when the retry is made. So a link that has been repointed, or a home that has two names, needs no case of its own.

- A path replaces every entry that now resolves to it or into it, and a new one joins each folder that it lies in.
- What a link in it leads to is sent again too. Before, the client compared that by size and date, and refused.
- A waiting merge gets the retry's entries as they are. Before, it was sent the paths again, which turned links into copies (2226).

Recording only the roots of a submission would be smaller, but a later retry replaces parts of a root, and the record would need a history.

## What we did not get

The plan was to demand an exact match or `--send-as`, and to delete 500 lines. But the manual promised that a path goes under its own end "wherever you run the command", and projects get moved,
checked out again or mended from a copy. So a path that the record does not know still goes by name. That has no tie-breaks now: one end fits, or it is refused.
With the submit file's links, that is about 150 lines more than before, though its marks of how inputs travel are gone.

## Wrong turns

A seeded test builds random projects with links, retries one path, and compares what a job would see with the local files. It found two faults that 70 written cases had passed over.

- A folder that had been copied in place of a link counted as somewhere for that link to lead, so the link came to point at itself.
- A path that the record knew only as a link's target also went by name, and replaced an unrelated file.

## Links among a submit file's inputs (2227)

Each job gets only some inputs, so a link between two is right in one job and dangles in the next.

| | Verdict |
|---|---|
| Send the link, and copy at run time where needed | Needs `find` and `readlink`, which images may lack, and targets that no job names. |
| Decide for each job at submission | Jobs' lines cannot change, so a retry that repoints the link would be undone by them. |
| **Send the copy, and a list that the runner reads** | Chosen. The client writes the list anew with each retry. |

The link is absolute, since its two ends may arrive under any names. Links to files stay copies.

## Placeholders in variables (2228)

With `--stay-up` the check followed placeholders through a script's variables, to accept `S={slice}; ./loop $S`. The manual had always said that a variable is refused. Now it is, and 70 lines went.
Only new submissions are checked, so stored tasks and their retries run as before.

## The exact rules in release 0.7

| Command | Does |
|---|---|
| `retry TASK\|JOB...` | Runs failed jobs again as a linked task, under the same numbers, which `status`, `wait` and `get` follow. It takes new needs, and new files. Those reach jobs that are held or wait for another task too. Held ones run at once if the task was held for failing, and otherwise stay held. `--cancelled` runs cancelled jobs too. |
| `rm TASK\|JOB...` | Removes what has ended, with its outputs, for good. Without `--force` it takes no file from a dataset that is made of them, and none that has yet to be delivered. |

`retry --send PATH` and `merge --send PATH` lay a file or folder over those that the task has, and say what each replaces.
A task records the full local path of each file that it was sent, which all who may read its files can see. So a path replaces everything that came from it,
under whatever names, wherever you run the command. What a link in it leads to is sent again too.

| The task was sent | `--send` | Result |
|---|---|---|
| `ana/lib` | `ana/lib/cuts.txt` | Replaces `lib/cuts.txt` |
| `lib` | `lib/new.py` | Is new, as `lib/new.py` |
| `lib` | `.`, from inside `lib` | Replaces `lib/` |
| `bin/fit`, which arrived as `fit` too | `bin/fit` | Replaces both |
| Nothing of that name | `fixes/table.csv` | Is new, and arrives as in a submission |
| `cuts.txt` | `fixes/cuts.txt` | Replaces `cuts.txt` |
| `lib` | `fixes/cuts.txt` | Is refused, since it may be meant as `lib/cuts.txt` |

A path that the task does not know goes under the one end of it that the task has. That serves a project that has moved, and tasks from before 0.7.0.
It is refused if several ends fit, or if a copy of the old file would stay. `--send-as lib/cuts.txt=fixes/cuts.txt` then gives the name outright.

Later retries keep the new files. Of two that overlap, the second is refused rather than drop the first one's.
Merges that wait for the task get them too, except where a merge was sent its own. Another user's merge that was sent any files
fails when it starts: submit it again, or give it the files with a retry of its own.
