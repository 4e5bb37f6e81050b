# 4801: generators spawned from an unseeded sequence lost their streams

**Found by** an independent model tester of the clients.

**How it showed.** Toys from `[default_rng(s) for s in SeedSequence().spawn(n)]` were independent, but the logged entropy did not reproduce them.

**Cause.** Any generator with the system's entropy was seeded anew.

**Fix.** A spawned one keeps its state in the first call of an Executor that has it as an argument, by itself or in a tuple. A later call gets a new seed, as a direct loop would give it other numbers.

**Still open.** One that a call finds in a global or a list is seeded anew. Keeping every spawned state would make all jobs draw alike after `smear, toys = default_rng().spawn(2)` at the top of a script, which is worse, and tess cannot see which of a list a call will pick.

**Test.** `test_a_spawned_generator_keeps_its_stream_in_the_first_call_that_gets_it`. The test after it is expected to fail.

**Cost.** The session keeps each such generator alive.

**In 0.9.0.** A function that draws from a generator of the session is [refused](../randomness.md). `test_rules.py` tests it.
