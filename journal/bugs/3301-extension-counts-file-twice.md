# 3301: A dataset of several tasks counted a file twice

**Found by** independent model testers of the documented uses and of remote storage.

**How it showed.** `--extend` and `--from-task` accepted tasks that had read two uploads of a file, a link to it, or two skims of it.

**Cause.** Only direct inputs were compared, and by path.

**Fix.** Each source is traced back through chains and merges. Two tasks may not have read the same path or the same bytes under the same labels, and no source may descend from another. Outputs go by descent and not by bytes, since small results of different events are often equal.

**Test.** `TestAProductionKnowsFilesByContentAndDescent`

**Cost.** An extension reads the plans of its ancestors (not measured). Left: the trace ends at a task that has been removed, whose inputs are no longer recorded. Its outputs are compared by their bytes, so two different skims of one file then pass (`TestAProductionSeesPastARemovedTask`).
