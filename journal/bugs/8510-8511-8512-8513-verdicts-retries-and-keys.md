# 8510 to 8513: a verdict after a retry, and for a second call with one key

**Found by** an independent model tester of [the verdict](../one-verdict.md), before its release. 8511 is in 0.9 too, and 8512 and 8513 worked there.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 8510 | A script with `key=` was run again with a setting that no job got, and retried a failed job. It gave 2,000 for 6,000. | A session's consent to the part that had committed stood for the whole task. | A consent names the number of retries that it covers, as a verdict does. The fork that gives it stays until no retry can add to the task. |
| 8511 | Two files were fetched, and a retry sent one of them. The map gave 2,000 for 100. | A file that had come since `map` was hidden from the check of all jobs. | The jobs of a retry that sent other files are held against the folder as it is, in both checks. |
| 8512 | A keyed map that had passed was run again after its input had been removed. `map` raised after 48 s. | Inputs that could not be read counted as the second session's refusal. | They are tried once, and then `map` and `result()` warn with `Unchecked`. That is no consent, so each `result()` tries again. A file that the jobs lacked still refuses. |
| 8513 | All jobs failed and were retried with more memory, after a sent file had been edited. The map was refused. | The first files' hash came from the manifest, which lists only tasks with a committed job. So the retry counted as one with new files. | The judge asks the grid for the files of the task and of the retry. |

**Tests.** Those in `python/tests/test_verdicts.py` on a session's consent, a file that a retry leaves out, a retry that sends nothing and inputs that have gone.

**Cost.** Two more commands for each set of files that a retry's jobs had. A file that the function looks for, and that comes between a retry with files and its verdict, now refuses the map.
If a second call with a key cannot read the inputs, a setting that only its session has brings a warning and no refusal.

**What was left.** All but 8515 are [since fixed](8370-8372-8376-8511-8514-8516-the-verdicts-loose-ends.md). 8514: a retry that sends a mended copy from another folder is refused, since the judge reads the file at its first path. Showing it the retry's own files would end that, but no command fetches them.
8516: the Arrow table that awkward makes is refused, since its types are rebuilt by a method that the loader does not allow.
8515: a key keeps another session's refusal after its cause is mended. A map with `check=False` still overlooks a file that came after `map` and that a retry left out.
