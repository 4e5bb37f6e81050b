# 2062: a flag that was set at home made the job skip a setting

**Found by** an independent model tester of `tess.map`.

**How it showed.** 48,963 for 99,000, when `if not _ready:` guarded `StatOverflows` and the function had been tried at home.

**Cause.** Since the fix of 1803, a flag stayed at home only if its function declared C++.

**Fix.** A flag that guards only settings stays at home. If it guards more, repeating and skipping may both be wrong, so the job fails when the flag differs from that of its own import. The settings that change numbers and can be read, of ROOT, numpy and `decimal`, are read at home and put in force in the job, whoever made them (`settings.py`).

**Open in 0.6.0.** Any other setting is lost if the script made it, or if its guard is a flag of the script's or a key in a shared table: a package's state cannot be read in general. Refusing a script whose source changes a package was tried with `effects.py`. It cannot tell RooFit's `setEpsAbs` from `gStyle.SetOptStat`, `gPad.Update`, `gSystem.mkdir` or a `Snapshot`, so it refused ordinary scripts, and it missed `vector.register_awkward()`. One case of

**Test.** `test_a_job_has_the_callers_settings`, `test_a_job_has_the_callers_settings_of_root`, `test_a_package_is_set_up_in_the_job_though_it_was_at_home`, `test_setting_up_that_can_be_neither_repeated_nor_skipped_is_refused`.

**Cost.** A function that both loads a table and sets a package up under one flag is refused once it has run at home. Reading ROOT's settings takes 0.4 s, at home and in each process of a job.

**In 0.7.0.** Witnesses now refuse it, unless only rare events show it and no variable holds a differing number ([how](../map-checks.md)).

**Since then.** Up to four more ranges go home, if they fill a number that is 0 in the others. So a lost setting or a set's order is found when it shows only in a rare selection's own count or histogram. That costs a result up to 16 MiB, and four more calls at home. `test_a_session[a setting that no variable holds]` tests it.

A setting that the source plainly makes is now [sent](3324-calls-are-not-checked.md), so no sample has to show it. `test_a_session[a plain setting that only a rare event shows, in a sum of all]` tests that.
The sessions that test the witnesses now make their setting under another name, so that it is still lost.

**Still open.** Any other difference in rare events that go into a sum with all others. Only running every range at home could show that. `test_a_session[a setting that only a rare event shows, in a sum of all]` is expected to fail.

**In 0.9.0.** It stays. [Two rules were tried](../script-again.md): one refuses notebooks, and the other cannot see into compiled code.

**After 0.9.0.** An independent model tester showed that the comparison was skipped in silence for a function of 2.5 s a call, which gave 1,000 for 100. So it was in another session, on a Mac, and for an executor whose first call raised.
The comparison is now [finished however long it takes](../one-verdict.md), or the map is refused with the cause. The tests are `test_a_session[a slow function]` and `python/tests/test_verdicts.py`. A difference in rare events alone stays open.
