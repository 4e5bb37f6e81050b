# 903: a factory's demand was wrong about the next pilot's host and time

**Found by** an independent model tester of the fixes, as leads from the code. Neither was reproduced on a grid.

**How it would show.** A job that had failed on the host of a factory's last two pilots got no pilot for 240 leases, though the site had other hosts. One that needed up to a cycle more than pilots had would get pilots without end.

**Cause.** The guess at the host never lapsed. The time was what pilots had left at the offer, plus a cycle.

**Fix.** The guess lapses 32 cycles after the last new pilot. The leader reports the time with which each pilot joined.

**Test.** `dispatch.TestAFactorysNextPilotIsExpectedOnTheSameHostOnlyForAWhile`, `TestAFactoryIsToldTheTimeThatItsPilotsJoinedWith`, `factory.TestAFactoryOffersWhatItsPilotsHaveAndTriesOneNowAndThen`.

**Cost.** A site with one host starts pilots in vain every 32 cycles while such jobs avoid it.
