# 3319: `--friend` paired one input's skim with another's score

**Found by** an independent model tester of options used together.

**How it showed.** A job of two inputs left `a.skim` and `b.score`, and they were paired.

**Cause.** Any two outputs of one run could pair.

**Fix.** They do not if they are named after different inputs of that job. Refusing all jobs of several inputs was rejected, since one skim and one score of them all are sound friends.

**Test.** `TestOutputsNamedAfterTwoInputsAreNoFriends`

**Cost.** Such jobs' inputs are looked up once (not measured). Names that tell nothing of their inputs still pair.
