# 7115: a task could be delivered around another's folder

**Found by** an independent model tester of the commands.

**How it showed.** One task was delivered to `skims/old`, and another then to `skims`, which so held files that its manifest did not list.

**Cause.** A store looked for other tasks' marks only above a new folder.

**Fix.** If the folder exists and has anything in it, the store also looks in each folder below. It refuses one with more than 1,000 of those, since it cannot tell. A folder that was the task's at a former `url` stays so.

**Test.** `e2e.TestNothingIsDeliveredAroundATasksFolder`.

**Cost.** One listing for each folder below, once for each delivery. Two deliveries that begin in the same instant can still each miss the other's mark. Their files' names never meet, since the log refuses that.
