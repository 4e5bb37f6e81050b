# 2070: a changed lambda or order went into C++ unnoticed

**Found by** an independent model tester of `tess.map`.

**How it showed.** 6,000 for 12,000, and 1,580 for 2,560.

**Cause.** A digest had only a function's name, and sorted a dictionary.

**Fix.** A lambda, a local function or one of the script counts with its code, defaults, closure and the plain globals that it names. A dictionary's order counts, unless the sources show that it may come from a set.

**Test.** `test_another_lambda_is_another_value`, `test_another_order_is_another_value`, `test_a_dictionary_that_is_filled_from_a_set_may_have_any_order`.

**Cost.** A dictionary that goes into C++ is refused if only its order differs, as when it is made from an unsorted `glob`.
