# A blank quota or budget lifted the limit

**Found by** an independent model tester of the fix of 3107.

**How it showed.** With `per_hour:` or `quota:` left blank in grid.yaml, `tess admin apply` succeeded, and the limit was gone.

**Cause.** That fix checked only the section `settings`.

**Fix.** The entries of `groups` and `budgets` go through the same check.

**Test.** `cli.TestASettingOfTheGridThatCouldDeleteMustBeClear`.

**Cost.** None.
