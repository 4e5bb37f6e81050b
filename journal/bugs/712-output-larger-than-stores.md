# An output that fits no store was made again for ever

**Found by** an independent model tester of the known limits.

**How it showed.** With stores of 20 MB, an output of 50 MB was made seven times at no try, and nothing said why.

**Cause.** It was treated as when the stores are full, but they were not, so the job started again.

**Fix.** The pilot says how large its result is. If no two stores could hold that when empty, `why` and the grid's problems say so, and the attempt's end costs a try. Nothing is concluded while a store is away or full.

**Test.** `TestAnOutputThatFitsNoStoreIsNamedAndCostsATry`.

**Cost.** One field, which pilots of 0.5.0 do not send. The output is still held for `max_wait` at each try, so that an admin can add room.
