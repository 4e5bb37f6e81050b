# 4643: a `std::map` or `std::set` arrived empty

**Found by** an independent model tester of the clients.

**How it showed.** An Executor's call counted 1,000 events for 700, since its table of bad runs was empty.

**Cause.** ROOT streams such a container only if it has a compiled dictionary for that very type.

**Fix.** Any other is taken apart and filled again, on the way to a job and back.

**Test.** `test_containers_of_cpp_go_to_a_job_and_come_back_whole`.

**Cost.** A call into C++ for each element.
