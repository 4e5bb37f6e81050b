# 1502: `tess.map` rewrote texts that looked like paths (1502, 1503)

**Found by** an independent model tester of the fixes.

**How it showed.** On a shared file system, a module's folder became the job's, where its tables were not: 3,000 for 6,000. A sample's path that was a key in a JSON file was rewritten, so the lookup took its default.

**Cause.** The fix of 1341 moved every text that began with the folder of a sent module.

**Fix.** Texts stay as the caller has them. The one exception is a path that the job's own import made too, for its own folder, while the caller's leads nowhere. If sent code imports that module when it runs, the module has the job's path, as in 0.5.0. Otherwise it may be a label or a file, and using it fails with both paths and the way out.

**Test.** `test_paths_that_the_job_sees_stay`, `test_a_label_stays_though_it_is_the_path_of_a_sent_file`, `test_a_path_that_may_mean_either_place_fails_by_name`.

**Cost.** It failed sound uses of such paths (1602, 1603). Since 1601 it does so only where the two spellings may meet.
