# 903: a factory started pilots without end for jobs that they would never get

**Found by** an independent model tester of the sites.

**How it showed.** About 20 pilots in 30 cycles for one job: another user's, one that avoided the site's worker, or one that needed more time or memory than pilots really had.

**Cause.** Demand ignored a token's only user and the hosts to avoid. The offer took time and memory from the file.

**Fix.** Demand leaves out other users' jobs, and those that none of the factory's last eight pilots would take, once the newest is like another of them. That covers hosts that take turns, and `--fallback-user`. The offer has the least of the file and what recent pilots had.

**Test.** `schedule.TestNoPilotIsWantedForJobsOfAUserThatItMayNotServe`, `TestNoPilotIsWantedOnAHostThatItsJobAvoids`, `TestAPilotIsWantedOnlyIfOneOfTheLikelyOnesWouldTakeTheJob`, `dispatch.TestAFactorysNextPilotIsExpectedOnTheSameHostOnlyForAWhile`, `factory.TestAFactoryOffersWhatItsPilotsHaveAndTriesOneNowAndThen`.

**Cost.** A new field, `longest_s`, in the answer to an offer; an older leader omits it. A size that 32 to 64 pilots in a row lack is offered only by trials. Up to eight pilots may start in vain before a host that no longer comes is forgotten.
