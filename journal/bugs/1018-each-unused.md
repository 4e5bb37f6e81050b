# `--each` gave equal results under different labels

- **Found by:** an independent model tester of the clients.
- **How it showed:** With `--condor` or listed jobs, the jobs labelled up and down ran the same command.
- **Cause:** The check that the command uses the label was left out for listed jobs.
- **Fix:** Each listed job is checked with its own arguments, and `--condor --each` is refused with the way to write it.
- **Test:** `TestEveryListedJobMustUseASweep`, `TestFlagsBesideASubmitFileCountOrAreRefused`
- **Cost:** Such tasks are refused.
