# 1422, 1423: `admin link` did nothing for an account with two names, and a login lost its name at the upgrade

**Found by** an independent model tester of the fixes.

**How it showed.** A link exited 0 and the person still logged in under another name, without their tasks.

**Cause.** Nothing recorded which names were linked, or when. The fix of 613 guessed it from the claim.

**Fix.** A link is numbered within its account, and the newest decides. With no numbered link, an account with several names goes by its claim, as in 0.5.0.

**Test.** `e2e.TestANameBelongsToOneAccount`, `registry.TestALinkIsOrderedOnlyOnceEveryMatchmakerKnowsHow`.

**Cost.** A gated field, `Person.link_order`. While a matchmaker of 0.5.0 is left, a link to an account that has another name is refused.
