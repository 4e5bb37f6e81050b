# 1501: `tess.map` merged objects that their class keeps

**Found by** an independent model tester of the fixes.

**How it showed.** `SF(2016)` and `SF(2017)` were one object in a job: 9,000 for 6,000. A cut that was deleted from a singleton came back.

**Cause.** Since 1332 a job keeps the import's class, with its `__new__` and its cache. Pickle called that for each object, and wrote every state over the one that it got.

**Fix.** An object is made by the first `__new__` that is not the user's. Only a class with its own `__getnewargs__` and a state or value that may need them still has its `__new__` called.

**Test.** `test_a_function_gives_what_it_gives_at_home`, with objects that their class keeps.

**Cost.** A look at each object's class. Not measured.
