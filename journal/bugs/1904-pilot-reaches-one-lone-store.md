# 1904: a pilot that reached only a store with no partner kept every job that it took

**Found by** an independent model tester of the core.

**How it showed.** A site with a pilot and one store of three lost its way to the other two. The pilot took 12 of 24 jobs and held their outputs for as long as the cut lasted.

**Cause.** Any sign of life from any store counted as health, and so did the refusal of an upload for want of a second copy.

**Fix.** The pilot's probe asks a store whether it has a partner and a disk. One that has not is no answer while two other stores are silent, since those may serve other pilots. With fewer, no pilot could do better, and the outputs stay. While the leader hears only one store, it gives work to every pilot.

**Test.** `pilot.TestALoneStoreIsNoAnswerWhileTwoOthersMayServeOtherPilots`, `store.TestAStoreIsReadyOnlyWithAPartner`, `dispatch.TestPilotsGoOnComputingWhileOneStoreIsUp`.

**Cost.** A new route, `/healthz/uploads`. A store of 0.5.0 lacks it, and counts as sound. If every site is left with only its own store, a finished job may be run again twice, as when all pilots are cut off.
