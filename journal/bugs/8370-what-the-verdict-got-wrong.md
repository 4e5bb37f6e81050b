# 8370, 8371, 8373, 8374, 8377 and 8378: what the first stored verdict got wrong

**Found by** an independent model tester of [the verdict](../one-verdict.md), before its release. All but 8374 worked in 0.9.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 8370 | A script with `key=` was run again after a file of cuts had been added. It gave 1,000 for 100. | The second session took the first one's pass for its own. | A map with a key leaves a second fork, which compares unless this session's own judge has passed the task. `map` asks it if the task has passed already, and `result()` otherwise. |
| 8371 | A map was refused after `tess retry --send` with a mended file. | The copy was shown the faulty file. | Each set of sent files has its own witnesses. A retry's are repeated with the files as they are now. |
| 8373 | A map was refused because a module that its function imports had been edited since. | Only the files in `send=` were shown as they had been. | Own modules are too. |
| 8374 | `tess partial` fetched a refused map in silence. | It never looked at the verdict. | It warns, and `partial.json` says so. |
| 8377 | Caches that were down for four minutes after the last job refused a map for good. | Inputs that could not be read gave a final verdict. | The judge lets it lapse, with the cause, and tries again. |
| 8378 | A `defaultdict(lambda: 0)` from a helper function was refused as foreign code, as was an Arrow table with a struct or a time. | A fork freezes what it inherits, so its collector did not list the session's functions. Arrow's types were not among the makers. | The functions are noted before the fork, and the types are listed. |

The judge of a failed map also stayed for a day, not an hour, once its grid had been stopped.

**Tests.** Those in `python/tests/test_verdicts.py` on a key, a retry's files, an edited module, inputs out of reach, what the judge loads and a refused skim, and `TestAVerdictLapsesInSilenceAndCanStillBeGiven`.

**Cost.** One more fork for a map with a key, until its result is taken, and one walk of the session's objects for each fork.

**What was left,** and is [since fixed](8370-8372-8376-8511-8514-8516-the-verdicts-loose-ends.md). A refusal cannot take back a pass, since others may have built on it. So if two sessions share a key while the jobs run, and only the first would pass them, the second one's `result()` raises, but its later tasks take the outputs.
A map whose working folder is removed before its verdict is still refused: the files that its jobs lacked can no longer be looked for.
