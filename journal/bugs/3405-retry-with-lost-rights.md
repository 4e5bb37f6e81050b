# 3405: A retry ran with rights that its user had lost

**Found by** an independent model tester of access.

**How it showed.** `retry --send` wrote into a former group's folder, and printed a withdrawn dataset.

**Cause.** A retry copied its task's inputs and deliveries without asking who called.

**Fix.** Every retry needs the caller's present right to each dataset, input task, second input, merged task and folder of delivery. `run-local` shares the check of inputs.

**Test.** `TestARetryNeedsTheRightsOfANewTask`

**Cost.** If an admin has exported a task to a folder that its owner may not write, the owner must cancel that delivery to retry. A task that was already submitted still starts and is delivered, as promised.
