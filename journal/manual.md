# Guides that a newcomer can follow

## The problem

Each fixed bug had added a sentence to the manual, and each word budget had squeezed those sentences. A review by a model found that a physicist
could not follow the Python page. The three guides had 35,700 words, and tests ran only two of their 32 pages. Most examples named scripts and datasets that did not exist.

## What changed

Words are counted by `wc -w`, with examples and tables. An example is a fenced block of commands, code or configuration.

| Folder | Words before | After | Pages | Examples |
|---|---|---|---|---|
| `physicists/` | 18,838 | 8,229 | 17 to 16 | 41 to 72 |
| `sites/` | 6,906 | 2,415 | 7 to 8 | 17 to 22 |
| `operators/` | 9,952 | 4,314 | 8 to 10 | 21 to 34 |
| `reference/jobs.md`, `limits.md` and the index | | 2,638 | 3 | |

The operators' pages also took over backups, recovery and the sizing of caches from the design pages.

| A fact | Went to |
|---|---|
| That a reader acts on, and every way to get a wrong result | The guide, beside the example that it concerns |
| That a program relies on: placeholders, variables, the manifest, exit codes | `reference/jobs.md` |
| A number that a user can run into, or something that has met only mocks | `reference/limits.md` |
| A flag or a setting | The generated pages |
| An exact threshold, or what happens at each fault | The end of its decision's entry here |

The last is 19,000 words in 45 entries, moved as they stood. So the manual is shorter, and the project is not. Those sections are as dense as ever, and some repeat what a guide now says.

Shortening the sentences was rejected, since that is how the pages became riddles. So was keeping every rule in `limits.md`, which would have been the same list of exceptions under another name.

## Running the examples

`examples/tutorial/practice.sh` starts a grid with toy files, and readers and CI both use it. `python/tests/test_guides.py` runs 24 pages on it, each in one shell and one Python session.
Twelve outputs that cannot vary are compared. The others are excerpts of real runs, except for a progress line, a warning of slow caches and a table of waiting matchmakers, which come from the old pages.
The tutorial and the installation start their own grids, and keep their tests in `internal/e2e`.

A block marked `norun` needs an outside system, a terminal or more servers. `cli.TestTheGuidesExamplesParse` gives its `tess` commands, and all the guides' YAML, to the real parsers, in 0.1 s.
That misses what only the leader checks in a layout, and a `tess` that follows `ssh` or `podman`.

| Choice | Why |
|---|---|
| A grid for each page | It costs about 3 CPU seconds a page. With one for all, a page could lean on another's datasets, and the operators' pages remove servers and keys. |
| Software that calls the mounted Python | The real environment is 2.7 GB, and every grid would need it uploaded. The README's test does that once. Its `hadd` is a stand-in too. |
| One pilot of two slots | With two pilots, one run took 368 CPU seconds. With one, ten runs took 257 to 305, and all passed. The grids are about a third of that; a guess that they dominated was wrong. |
| `pilot --check --join` is not run | It gives each server 5 s, which a starved machine can miss. |

A run takes about 100 s on three busy cores. Both tests were seen to fail on a wrong flag or key, and the first also on a wrong output and a Python error.

## What trying the pages found

- The old page's `law run` needs `--local-scheduler` where no scheduler runs. Without it, law spends a minute calling port 8082, and fails.
- `import tess` does not bring `tess.source`, which the old table of calls suggested.
- A second `run-local` of one job is refused until its folder is removed, so the old page's three lines could not be run in turn.
- Nearly every first submission warns that its jobs cannot save. The first page now gives `--estimate`, and says why.
- `result()` of a sample gives its warning twice. That is not fixed.

## The manual of 0.9

The pages on recovery and storage had become lists of fixes, and the features of 0.9 had taken the manual from 44,277 words to 56,393, by `cat $(git ls-files 'docs/*.md') | wc -w`.
Those two pages are now tasks, each of which begins with the words of `tess grid --check`. Their commands were run on grids of three matchmakers and three stores at three sites, with processes killed and folders removed by hand.

That found one piece of advice to be wrong, in the old page and in the check's own message. Draining the lost sites' stores does not let a grid go on at its last site if it had stores at three sites, since the log's copy then needs two sites too.
Nothing is confirmed, and so nothing is even submitted, until `tess admin quorum lost` has taken a site off the roster.

### The count was missed

The aim was 44,000 words. The cuts took out what stood twice, rare cases that tess's own messages explain, and mechanism. What still holds of that, and stood nowhere else, is in [exact-rules.md](exact-rules.md), so the project is no shorter.
The pages that were edited here lost about 5,500 words, and the two rewritten pages and the glossary gained 600.

| Not cut | Words | Why |
|---|---|---|
| The generated pages of commands and settings | 7,800 | They repeat `--help`, but they are the only place where one can search every flag and key. They were in the count of 0.8 too, with 6,800. |
| The known issues | Over 3,000 | They stood in the README of 0.8, outside the count. |
| The promises | 2,700 | Each limit is part of what the fault tests check. |

Without the flags' descriptions the manual would come within about a thousand words of the aim. That would meet the number and not its purpose, since the rest would be just as long to read.

## A first reading of the manual of 0.9

A model that had never seen tess followed the pages on one machine. It read no source until the last item below.
Each job's output ended in random bytes, so that a job that ran again could not pass for a kept output, and every task was fetched and compared after each fault.

| Tried | Result |
|---|---|
| Install from source, from a `git+file://` URL and from the wheel of `deploy/release`, and run the tutorial with each | All histograms were identical. No package index was in reach, so the dependencies came from conda, and pip's fetching of `[map]` was not tried. |
| A night of 398 jobs on the wheel's program | The replay found no broken promise. |
| `quorum lost`; restores with the log, with moved stores, at new addresses, from a stopped folder, with one store of four, and of a backup of 0.8 | Every output was the same. |
| `--backup-only` | It forgot the later tasks, as the page says. |
| A lost store, disk and `--dir`; two stores' disks; two stores' machines; one site left; regional stores, with one site down; a moved destination that lacked a file | Every output was the same. |
| An upgrade from 0.8, one server at a time, with jobs running | Every output was the same, and the check passed within two seconds of each start. |
| Skims to Parquet and to ROOT, each with its pilot killed twice in the merge | Both had the same 153,246 events as a local run, in order. |

The page on recovery was wrong in three places, each of which would have stopped an operator in the middle of a restore.
`--save client.yaml` is refused, since that file exists. One `--store` is not enough if the stores moved while no matchmaker ran: `restore` went on asking for the others at their old addresses.
And an admin's `tess status` lists only the admin's tasks, so a good restore looked empty.

One fault of the product was found, and is not fixed. On a grid that had a leader throughout, `tess grid --report` called 83% of the time `unrecorded`.
`whileWorking` drops a period's idle time before its first work and after its last, even when that period lies inside the report. It matters only where short bursts of work have gaps between them.
