# Where the promises fall short of the first aims

An independent model reviewer of 0.7.0 listed 18 places where the documents disagreed with each other, or promised less than tess was meant to do.
Twelve were slips between pages, and those pages now agree. These are the other six. For none was the promise made weaker.

| The aim | What tess does | Decision |
|---|---|---|
| A region repeats a fetch only a small, bounded number of times. | With caches far too small, refetching is rationed, not bounded. | No bound is possible. A user can go round a dataset that is larger than the caches, one task at a time, and each round must fetch again or never end. Refetches that could be avoided are a bug, 807. |
| A reclaim costs minutes. | That holds for jobs that save. One that cannot save starts again. | tess cannot save a program that does not cooperate, so it keeps long ones off reclaimable machines and warns at submission. Where it does not yet know that a job is long, that is a bug, 801. |
| Cached data is never partial or corrupt. | P3 covers the bytes that are served. | A disk can damage a block at any time, so no cache can promise more. A damaged block is dropped and fetched again, and the reader's proof covers the path from the disk to the job. |
| Jobs land where their data is. | A stream of unknown columns is not staged. | Staging it would move whole files for a small part of each. The first jobs show the columns, and the rest are [staged by those](finding-columns.md). The README now lists this. |
| Up to 1,000 machines stand in for the real scale. | That run was of 0.5. Builds of 0.9 ran on 104, with more slots. | Not met for this release, as the README and [Separate machines](../docs/reference/machines.md) say. |
| A fault never costs a right answer. | 201, 202 and 3219 can still commit a wrong one. | The sentence stays, and those are open bugs. |
