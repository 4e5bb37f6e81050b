# Jobs committed with a placeholder as text

- **Found by:** an independent model tester of the command line, and another of the documented limits.
- **How it showed:** `{jbo}`, `{first}` without `--entries`, `--env SEED={job}`, `--checkpoint state-{job}` and a label that some of a chain's jobs
  lack all reached the program unfilled.
- **Cause:** Only the command line looked, at a few of the places, and it only warned. Nothing checked labels that come from inputs.
- **Fix:** The leader checks every part of a task, for each combination of dataset and labels, when it splits it. It refuses a known name where it is
  not filled, a near miss, and an unknown name that stands as a plain argument. `--text NAME` says that one is meant as text.
- **Test:** `TestNoPlaceholderIsLeftAsText`, `TestALabelThatSomeInputsLackIsRefused`
- **Cost:** A command whose own braces look like these needs `--text`. One more field in a task's spec.
