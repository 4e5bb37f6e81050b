# 3301: A dataset of several tasks counted a file twice

**Found by** independent model testers of the documented uses and of remote storage.

**How it showed.** `--extend` and `--from-task` accepted tasks that had read two uploads of a file, a link to it, or two skims of it.

**Cause.** Only direct inputs were compared, and by path.

**Fix.** Each source is traced back through chains and merges. Two tasks may not have read the same path or the same bytes under the same labels, and no source may descend from another. Outputs go by descent and not by bytes, since small results of different events are often equal.

**Test.** `TestAProductionKnowsFilesByContentAndDescent`

**Cost.** An extension reads the plans of its ancestors (not measured).

**Second fix.** The trace ended at a task that had been removed, so two different skims of one file passed. Each task now inherits, in its lineage, what the tasks before it ran over: their source tasks, or their files' ids in runs.
A removed task counts with all that it read. Where that is not known, or it shared a source task with another reader, the dataset is refused with that cause. `TestAProductionSeesPastRemovedTasks` shows it.
It costs one more pass over a source's plans when a chained task starts, and at most 512 KiB in its record. A chain that release 0.7 started has no such record, so past a removed task it needs `--allow-overlap`. Keeping removed tasks' plans was rejected, since they would never be freed.
