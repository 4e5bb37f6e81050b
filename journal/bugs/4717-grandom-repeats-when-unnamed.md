# 4717: `gRandom` still repeated if only C++ drew from it

**Found by** an independent model tester of the fixes.

**How it showed.** Jobs drew alike through `TGenPhaseSpace` and through a sent header.

**Cause.** It was seeded only if the Python code had a word such as `Random`.

**Fix.** So it is for `Generate`, and for code that declares or loads C++. Seeding it always was rejected, since that would start ROOT in jobs that only import it.

**Test.** `test_code_of_cpp_may_draw_from_the_shared_generator`.

**Cost.** None.
