# 2161: a module's option was back at its first value in the job

**Found by** an independent model tester of `tess.map`.

**How it showed.** 1,580 for 1,380, after `config.set_year(2018)`, which also called `np.seterr`.

**Cause.** The fix of 2062 took a global for a private flag if its own module read it nowhere else.

**Fix.** It stays at home only if its function is sent and no other module or sent code can read it. Otherwise it is sent, and the job fails if that would skip the function's settings.

**Test.** `test_an_option_that_guards_a_setting_is_sent`, `test_such_an_option_is_not_put_back_in_silence`.

**Cost.** Such a flag is refused after a run at home if sent code holds its module and uses `getattr` or `vars`.
