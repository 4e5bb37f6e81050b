# 8721, 8722 and 8723: rules of a factory that held only for few pilots

**Found by** a model that raised the load on a factory until it broke.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 8721 | Under a lowered limit, a cycle with 20,000 pilots took 56 s of CPU. Meanwhile it stopped none and made no offer. | Each pilot that was doomed had all the others counted again, twice. | They are counted once. |
| 8722 | When 1% of the back end's calls failed, 20 cycles started 809 of 20,000 pilots. | The first failure ended a cycle's starts, and paused the site. | Starts end at a refusal, a throttle, a failure before any success, or eight failures in a row. |
| 8723 | When the stop of 1% of the pilots hung, 3,405 of 4,000 ran on under a limit of 0. | Each cycle made its stops in the same order, eight at a time, so the first eight that hung took every cycle. | The pilots that were tried longest ago go first, and each call has its own timeout. |

Starts and stops now share one loop, `inTurn`.

**Tests.** `factory.TestAHugeSiteIsBroughtUnderALowerLimitInOneCycle`, `TestACallThatFailsNowAndThenEndsNoRampAndABrokenBackEndDoes` and `TestPilotsWhoseStopHangsKeepNoOtherRunning`.

**Cost.** A back end that breaks in the middle of a cycle gets up to seven more calls, whose pilots stay in doubt for two timeouts. A cycle's stops can take two timeouts, where they took one.
