# 4802: ROOT's objects came home without their content

**Found by** an independent model tester of the clients.

**How it showed.** A `TF1` with a peak of 50 gave 2.2, a `TTree` of a file had no data, and a fit had no result. A `std::list`, or a class with a `std::map` in it, was empty.

**Cause.** ROOT streams these in part and says nothing. Only the way to a job was guarded.

**Fix.** Such a result fails its job, with what to return instead (`kept.damage_by_root`). The guard of the other way was not reused: it refuses whatever is not known to be whole, and so also a `TFitResult`, a RooFit model and a tree in memory, which all come home whole. About 40 kinds of object were sent from one process to another to draw the line.

**Test.** `test_an_object_of_roots_comes_home_whole_or_is_refused`.

**Cost.** A `TF1` with your own code is refused even if only its parameters are wanted. The guard does not look inside ROOT's own collections, or behind pointers.
