# A blank `deliver:` was no delivery

**Found by** an independent model tester of a physicist's first analysis.

**How it showed.** A template left `deliver:` blank in a task that had `keep:`. `submit --wait` exited 0, nothing was delivered, and the only copy expired.

**Cause.** Flags refuse an empty value unless they are exempt. Task files had the opposite rule: a list of the keys that may not be blank, which seven newer keys had never joined.

**Fix.** The file has the flags' rule. Only `name`, and a listed job's `args` and `labels`, may be blank. Spaces, `~` and `null` count as blank. An empty list is still a way to give none.
The `settings` of grid.yaml go through the same check, since a blank `copies:` would have taken a grid from three copies to two.

**Test.** `cli.TestAKeyMayBeBlankOnlyIfItsFlagMay` goes through the flags of `submit`, so it covers a new one unasked. `TestStreamInATaskFile` had expected a blank `stream:` to pass, and now expects the refusal.

**Cost.** A file with a key that has no value, such as an `env:` whose lines are all comments, is refused with its line.
