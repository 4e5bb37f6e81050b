# 8370, 8372, 8373, 8375, 8376, 8511, 8514 and 8516: what was left open in the verdict

**Found by** independent model testers of [the verdict](../one-verdict.md). [Two](8370-what-the-verdict-got-wrong.md) [files](8510-8511-8512-8513-verdicts-retries-and-keys.md) have the first fixes.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 8370 | Two sessions sent one key while the jobs ran. The second's later tasks took outputs that it would have refused. | The first pass stood. | Each judge of a keyed map enrols with the task. A pass stands once all have passed it, or have been silent for 90 s since the jobs ended. |
| 8511 | With `check=False`, a file that a retry left out was overlooked. | Only the judge knew that a retry had sent files. | `result()` asks too, and then goes by the folder as it is. |
| 8372 | A map that was cancelled and retried was held. | Its judge ended at the cancelling. | A judge stays while any job may be retried. |
| 8373 | A map was refused once its working folder had been removed. | The copy could not enter it. | The copy makes it anew, for itself alone. A name that has gone since the call counts as lacked if a job looked for it, which used to pass in silence. |
| 8375 | After a sleep, `result()` said that a living judge had gone. | The grid had not yet heard of it. | The session keeps a connection to each of its judges, revives the verdict of one that lives, and waits on. That covers a wait for a later task. |
| 8376 | Eight failed maps left eight copies of 411 MB. | Nothing bounded them. | Copies that only wait for a retry may hold 2 GiB for one user on one machine. The oldest end. |
| 8514 | A retry that sent a mended copy from another folder was refused. | The judge read the file at its first path. | It fetches the retry's files with `tess get-sent`, and lays them over its own. |
| 8516 | `ak.to_arrow_table(...)` was refused. | Its types are pickled as code. | The job names a maker of ours. Arrow's scalars and pandas' usual frequencies are makers too. |

A test on a crowded machine then showed that a sent file which is edited during the comparison refused a sound map. A refusal is now tried again if the edited files are others by its end.

**Other ways for 8370.** The second session could wait for the verdict before it submits a later task, but a script that is run again would then block, and `tess submit` would not wait.
The latest session could be the only judge, but then the first one's later tasks take what it would refuse.

**Tests.** `queue.TestAPassWaitsForTheJudgesOfOtherSessionsWithTheKey`, and one for each bug in `python/tests/test_verdicts.py`.

**Costs.** A keyed map runs two more commands. If an earlier session's judge has gone, the task is done 90 s later. Either session's refusal fails the task for both. A retry of a map whose copy has given way is held, with the remedy.

**What is left.** A session whose machine sleeps through those 90 s is not waited for. Its `result()` still raises, but its later tasks take the outputs. `tess wait` outside the session still ends at a lapsed verdict.
Small copies still wait out their hour, also if their grid has been stopped.
