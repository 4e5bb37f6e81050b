# 6706: a skim that was used by a later task was never checked

**Found by** an independent model tester of the Python client. The same tester read that a project inside `sys.prefix` was exempt from the check of missed files.

**How it showed.** A skim's cut was in a file that had not been sent. `skim.result()` refused, but `tess.map(count, input_task=skim).result()` gave 1,000 for 100.

**Cause.** Only `results()` judged a map, and only its own task. `get`, datasets, friends, deliveries and exports knew of no check.

**Fix.** The task [stores a verdict](../one-verdict.md), and is not done until that allows it. Of an environment's prefix, only its own folders, such as `lib`, are now exempt.

**Test.** `TestNothingUsesATasksOutputsUntilItsVerdictAllowsIt`, `TestAVerdictLapsesInSilenceAndCanStillBeGiven`, and `python/tests/test_verdicts.py`.

**Cost.** A new logged command, so a checked map is refused until every matchmaker has been upgraded. A map's delivery begins only after its last job. The user's machine must stay on until then.
