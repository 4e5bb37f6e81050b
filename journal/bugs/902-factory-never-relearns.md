# 902: a site stopped lending after one full disk, or for a compiled program

**Found by** an independent model tester of the sites.

**How it showed.** No pilot was started again, and the site showed no problem.

**Cause.** The factory offered the most that its pilots had had, and started none that could show more. With `pilot.program` it offered no processor.

**Fix.** When no pilot has joined for a while it also asks about all that its file allows, and starts one as a trial. It offers both processors until one joins.

**Test.** `factory.TestAFactoryOffersWhatItsPilotsHaveAndTriesOneNowAndThen`, `TestAFactoryOffersEitherProcessorUntilItKnows`.

**Cost.** A job that fits no real pilot has one started every 16 to 256 cycles. An idle factory makes two offers a cycle.
