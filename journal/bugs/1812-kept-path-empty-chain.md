# 1812: a path in a module's dictionary gave an empty TChain

**Found by** a model developer, who looked for 1801 with a cache that is written by hand. The lost report of an independent model tester may have had it under another number.

**How it showed.** 0 entries for 100, in silence. Before the fix of 1601 the job failed.

**Cause.** That fix guarded only a global that is itself a path.

**Fix.** If the sent code uses ROOT or `ctypes`, every sent text that is the path of a sent file, or of its folder, arrives as a `Label`, in the script's values too. It can be a key, be returned and give its last element. Any other use fails by name.

**Test.** `test_a_path_that_a_module_has_kept_gives_no_empty_chain`, `test_a_path_that_the_script_holds_is_not_given_to_compiled_code`, `test_such_a_path_is_still_a_key_a_name_and_a_result`, `test_compiled_code_finds_a_sent_file_by_the_callers_path`.

**Cost.** With ROOT or `ctypes`, printing, splitting or sorting such a path fails too.
