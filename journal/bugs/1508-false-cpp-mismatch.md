# 1508: sound work with ROOT failed as "goes into C++ at import"

**Found by** an independent model tester of the fixes.

**How it showed.** With `json.load` beside an own `load()`, a list of `#include` lines, or C++ that is joined from a set.

**Cause.** The check of 1334 matched bare words, and allowed for the job's paths only in a bare text.

**Fix.** A function of an installed module is no own one, and lists and dictionaries are compared item by item.

**Still open.** C++ that is joined from a set has another order in the job, which still fails. The message now says to sort the set. Comparing the texts' words or statements in any order would accept swapped cuts, so it was not done. `test_cpp_that_is_joined_from_a_set_is_accepted` is expected to fail.

**Test.** `test_a_function_gives_what_it_gives_at_home`, with a namesake of a function that declares; `test_paths_follow_a_file_that_was_sent`.

**Cost.** None.
