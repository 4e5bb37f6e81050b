# A chain's inputs were short, or held logs

- **Found by:** an independent model tester of the command line.
- **How it showed:** `--glob 'out/*.txt'` gave 1 file of 9, because only a job of one step has no `step-K/`. `--glob '*out*'` fed `stdout` to the next
  task as data.
- **Cause:** The pattern was tried only on the name as stored, and logs were left out only when there was no pattern.
- **Fix:** A pattern is tried with and without the step's folder, by what each job's plan says of its layout. A log is picked only by a pattern with
  no wildcard. `get --glob` looks inside step folders too.
- **Test:** `TestAChainGetsAllItsInputs`
- **Cost:** None measured. A pattern that fetched logs by a wildcard must now name them.
