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
