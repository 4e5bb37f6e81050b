# 5013: `tess admin verify` did not restore all that `get` needs

**Found by** an independent model tester, before the release.

**How it showed.** In two ways, after a move with an incomplete copy.

- A delivery had been given up and exported again. `verify` passed without the folder's lists, so `get` and chains would have failed once the old storage was retired.
- A task's folder lay within another's, as release 0.8 allowed, and as still happens if the inner one comes first. `verify` refused to make it at the new place.

**Fix.** The first has the cause and the fix of [5012](5012-verify-dropped-kept-copies.md). For the second, a folder that has the task's mark at a former `url` stays the task's. The stores look there only when they would otherwise refuse.

**Test.** `e2e.TestVerifyRestoresWhateverGetNeeds`.
