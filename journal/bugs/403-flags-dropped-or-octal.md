# A repeated flag kept its last value, and numbers were octal

- **Found by:** an independent model tester of the command line.
- **How it showed:** `--glob a --glob b` gave only b's files, in a result called complete. `--count 0020` ran 16 jobs.
- **Cause:** pflag overwrites a flag's value, and parses whole numbers in the base that their prefix suggests.
- **Fix:** Every flag of every command that does not repeat is wrapped in one guard, which refuses a second value and reads decimals. Two values of
  one `--env` variable are refused too. `tess pilot` still takes the last value, since factories append a site's `pilot.args` to their defaults.
- **Test:** `TestNoFlagIsDroppedOrReadAsOctal`
- **Cost:** A script that overrides its own flags, or writes hexadecimal, is now refused.
