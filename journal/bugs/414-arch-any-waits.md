# `--arch any` became a tag that no machine has

- **Found by:** an independent model tester of the command line.
- **How it showed:** A retry or a listed job with `arch: any` waited until `max_wait` on an idle grid.
- **Cause:** Only the task's own needs at submission had the word taken out.
- **Fix:** A retry drops it once it has displaced the old architecture. For listed jobs the client moves the task's architecture to the jobs that do
  not say `any`.
- **Test:** `TestAnyArchitectureIsEveryMachine`
- **Cost:** None.
