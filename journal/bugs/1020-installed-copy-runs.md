# 1020: `tess.map` ran an installed, older copy of the caller's module

**Found by** an independent model tester of the clients.

**How it showed.** 900 for 500, from a cached function or an import inside `fn`.

**Cause.** Those went by name, and the job had only the installed copy.

**Fix.** Own modules' sources travel, and are found before any installed one (see 502).

**Test.** `test_a_function_gives_what_it_gives_at_home`, with an installed module's name.

**Cost.** As 502.
