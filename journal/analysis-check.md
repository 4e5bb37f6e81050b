# An independent check of a whole analysis

An independent model tester, who wrote none of these features, listed their promises, and checked them against a record of what clients sent and got back.

## The promises

| Of | Promise |
|---|---|
| `--reuse` | The result is a direct run's. A change to anything that a step is given runs it again, and nothing else does. The manifest names just the steps that were reused. Nothing crosses who may read what. Removal, expiry and retries cost only time. A skipped step is never taken for done. |
| Second inputs | Each input has its own friend, or the task fails by name. A model that lacks steps shows in the manifest. |
| Seeds, metadata | A step has one seed on all attempts and retries, and no other step has it. Metadata follows its sample. |
| Partial results, samples | No entry counts twice, the share is true, and it is 1 only for the whole. A sample is the same each time, and marks every later manifest. |
| Groups' datasets | Extensions at the same time leave each file once. A stranger reads only what has been shared. |
| Futures, law | Each call or branch gives what it gives at home, with the values that it had when it was submitted. |
| Rucio, tape, hashing ahead | A dataset is whole or refused. A file with a wrong checksum, or with mirrors that differ, is never read as good. |

## The method

Three grids of real processes ran at once, on a machine with a load of about 100 to 450.

- On a quiet one, one thing changed at a time: 13 of them in a map's session, from a closure's cell to a table read at import. Each step of a command printed a digest of all that it was given, and a nonce with the time.
  So the record shows what ran, whatever tess says.
- On the second, eleven physicists' stories were repeated for 80 s. Pilots, caches, relays, stores, origins and leaders were killed, paused and cut off, up to three at once. Caches were wiped, and regions cut off.
- The third had the same faults, and a mock of Rucio and tape that broke off lists and reads, and served some files with wrong bytes.

Every expected answer came from a direct run or from the archive. The judge caught all of nine wrong entries planted in a record, and a real run whose steps were changed behind the record's back.

| After the fixes, seeds 2 and 7 | Count |
|---|---|
| Faults | 174 |
| Steps compared, and inputs reused | 1,955 and 694 |
| Ranges compared, and results that were truly partial | 13,188 and 281 |
| Sightings of seeds | 798 |
| Futures, and runs of two law workflows | 176 and 12 |
| Broken promises | 0 |

## What was found

Each is fixed, with a test that failed before.

| What happened | Cause, and the fix |
|---|---|
| After one job with `--reuse`, a leader staged nothing more for any user. | Seen in its second reused step, the job had done 0 of 0 bytes. Its time left was NaN, which stayed in the plan's prices. Reused steps now have a little weight. |
| A sent script that read `TESS_JOB` or `TESS_TASK` got its first run's answer. | See [reuse](reuse.md#the-key). |
| `mc/wj/a` was given the friend `nn/tt/v2/a`, and `a.root` that of `a_up.root`. | Only folders at equal depths were compared, and any common ending was allowed. Counting entries catches neither for arrays, or where all files have as many events. Every folder and ending is now tried against the catalogue. |
| An array made by a task with `--sample` was paired with the whole input. | It is refused, as one with skipped steps was. |
| A law branch that another required ran at home, where `tess_files` was empty, so a sum over those files was 0. | Its workflow now runs it on the grid, and `tess_files` raises at home. |
| Any file beside the folder of a law branch's outputs failed the branch. | tess's own listing, to make room for the target, was taken for the user's. |
| `--dry-run --reuse` found nothing if the task sent files. | It now describes them. |
| A waiting task or merge of 0.6 failed at its start if its text had `{seed}`. | It was planned under today's rules. Such names are now added to its `--text`. |

The first hid behind the faults themselves: each new leader starts a new plan, so it showed only when it struck the last one, in two runs.
The first guesses were a lost order and a link measured during an outage. A dump of the plan then showed NaN in two of four runs.

The check had two faults of its own. Its test of expiry never set one, so only seed 7 covers that. A user's configuration overwrote the mock's, so the third grid of seed 2 was run again.

## Not checked

Images, GPUs, `--only-user` pilots and revoked tokens with `--reuse`; all stores away at once; seeds across a restore; these features beside servers of 0.6; any real Rucio or tape.
Regions were cut off for two or three leases, and nothing showed whether a handout had steps to reuse.
