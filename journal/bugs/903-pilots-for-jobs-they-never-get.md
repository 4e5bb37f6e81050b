# 903: a factory started pilots without end for jobs that they would never get

**Found by** an independent model tester of the sites.

**How it showed.** About 20 pilots in 30 cycles for one job: another user's, one that avoided the site's worker, or one that needed more time or memory than pilots really had.

**Cause.** Demand ignored a token's only user and the hosts to avoid. The offer took time and memory from the file.

**Fix.** Demand leaves out other users' jobs, and those that avoid the host on which the factory's last two pilots started. The offer has the least of the file and what recent pilots had. Not covered: `--fallback-user` in `pilot.args`, and a job that has failed on each of several hosts that take turns.

**Test.** `schedule.TestNoPilotIsWantedForJobsOfAUserThatItMayNotServe`, `TestNoPilotIsWantedOnAHostThatItsJobAvoids`, `factory.TestAFactoryOffersWhatItsPilotsHaveAndTriesOneNowAndThen`.

**Cost.** A new field, `longest_s`, in the answer to an offer; an older leader omits it. A size that 32 to 64 pilots in a row lack is offered only by trials.
