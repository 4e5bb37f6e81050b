# 1508: sound work with ROOT failed as "goes into C++ at import"

**Found by** an independent model tester of the fixes.

**How it showed.** With `json.load` beside an own `load()`, a list of `#include` lines, or C++ that is joined from a set.

**Cause.** The check of 1334 matched bare words, and the job's import has another order for sets.

**Fix.** A function of an installed module is no own one, and collections are compared item by item. If the job's import joins a global that goes into C++ from the caller's characters in another order, it takes the caller's text, and so declares that.

**Test.** `test_cpp_that_is_joined_from_a_set_is_accepted`; `test_a_function_gives_what_it_gives_at_home`, with a namesake of a function that declares.

**Cost.** None.
