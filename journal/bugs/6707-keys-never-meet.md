# 6707 and 8315: keys that compare by identity were never joined

**Found by** an independent model tester of 0.9.0. **Fixed.**

**How it showed.** A dictionary keyed by `Region(name, cut=lambda ...)` had 14 keys for 2, so a table by name showed 250 for 1,000. A `Counter` gave 0 for the session's own key.

**Cause.** Each range's answer is a copy. The test for keys that compare by identity knew only classes with their own `__new__`.

**Fix.** One rule that names no kind: a key or a set's member must equal its own second copy, or the step is refused with the edit. It covers keys at any depth of what is added or given to `reduce=`. What is only concatenated or kept once may have any keys.
The tester of this fix found that both copies shared a class which the call itself had made, such as an `Enum` (8315). They now share only the classes that were sent.

**Cost.** Each step pickles its answer once more, without its arrays, and its keys that are not plain numbers or texts twice.

**Tests.** `test_keys_that_equal_their_copies_are_joined` and `test_other_keys_are_refused`.
