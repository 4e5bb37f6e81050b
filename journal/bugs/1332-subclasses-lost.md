# 1332: `tess.map` lost subclasses, and ran registering hooks again

**Found by** an independent model tester of the clients.

**How it showed.** `Cut.__subclasses__()` was empty in a job: 3,000 events for 720. A registry by `__init_subclass__` or `__new__` failed every job (1335).

**Cause.** The class that was sent was a second copy, beside the one that the import made.

**Fix.** The job keeps the import's class and gives it the caller's attributes. Only a class that the import did not make is built, and then without the user's hooks. Code that names `__subclasses__` brings them along, and the job fails if its list differs. Unsent globals are withdrawn only after all is loaded.

**Test.** `test_a_function_gives_what_it_gives_at_home`, with subclasses and registries; `test_using_what_could_not_come_fails_by_name`.

**Cost.** A garbage collection if the code names `__subclasses__`. Not measured.
