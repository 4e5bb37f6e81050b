# Task files were read otherwise than they were meant

- **Found by:** an independent model tester of the command line and of HTCondor files.
- **How it showed:** A line continued with `\` gave an argument with a leading space. A comment in a folded command dropped the later lines. `env: {W:
  a,b}` gave `W=a`. `count: 0` ran one job.
- **Cause:** YAML folds line ends into spaces before the command is split into words, reads `b` as a key with no value, and gives a 0 that the options
  take for an absent key.
- **Fix:** The file's own lines are compared with each command's value, and a folded line end after a backslash or a comment is refused by line. So
  are a key in braces with no value, and a 0 where the flag refuses one.
  So are a blank `count`, and a command in brackets whose spacing shows that a comma was part of a word.
- **Test:** `TestATaskFileMeansWhatItSaysOrIsRefused`
- **Cost:** The file is parsed once more; not measured. Such files are now refused.
