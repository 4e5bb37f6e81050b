# 6701 and 6301: a ROOT skim's jobs chose different counters

**Found by** two independent model testers of 0.9.0. **Fixed.**

**How it showed.** A function returned `Jet_pt` and `Jet_hard_pt`. After an empty or small first job, `hadd` exited 0 with 4,721 jets for 2,240, and a chain of the files was wrong too.

**Cause.** Lists with one prefix shared a counter if all of that job's events allowed it. ROOT reads every file by the first one's branches.

**Fix.** The branches follow from types and from what the input declares, never from values. The fields of a list of records share a counter. A plain list keeps the counter that its input tree declares, if the function returns that column too. Any other list has its own.
A column of unknown type, such as `[]`, is written as floats, and the skim is [refused](5483-skim-files-differ.md) if another job has another type (8312).

| Other rules | Why not |
|---|---|
| Every plain list has its own counter | A NanoAOD skim gains hundreds of columns, which go stale when a second skim selects jets. |
| `Jet_*` shares `nJet` whenever that is returned | It refuses a function that adds `Jet_hard_pt`. |

**Cost.** With `columns="Muon_*"` a skim has `nMuon_pt` and so on, where it had `nMuon`. A function that shortens `Jet_pt` and returns the old `nJet` is refused, with the edit.

**What was left ([8300](8300-8437-files-with-no-columns.md)).** The `hadd` of ROOT 6.38 exits 0 with an empty tree if its first two files, or with `-ff` its first, have a tree with no branches. It does so for ROOT's own such trees too. A file with no tree at all merges rightly in every order that was tried, but `--entries` refuses such a file, and RDataFrame then fails on the chain.

**Tests.** `test_any_jobs_read_as_one_call_on_all_events`, `test_lists_keep_the_counter_of_their_input_if_that_is_returned`, `test_a_guessed_type_is_refused_unless_the_other_files_have_it` and `test_a_skim_keeps_its_inputs_counters`.
