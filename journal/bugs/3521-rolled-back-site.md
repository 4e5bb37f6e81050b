# A site that went back a release started useless pilots

**Found by** an independent model tester of sites and factories.

**How it showed.** The factory went on starting pilots of 0.6.0 for jobs that need 0.7.0.

**Cause.** It offered every tag that any of its pilots had ever had.

**Fix.** It offers the release's tags of the pilots that were heard last. It still tries one pilot now and then, less and less often.

**Test.** `TestAFactoryForgetsWhatOnlyALaterReleaseCouldRun`.

**Cost.** None in speed or format.
