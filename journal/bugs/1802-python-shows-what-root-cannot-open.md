# 1802: Python told of files that compiled code could not open

**Found by** a model developer, in a review of the fixes of 1601 to 1609. An independent model tester's report on those was lost, and may have had it under another number.

**How it showed.** `glob(SF + '/*') or glob('sf/*')` took the first branch, and compiled code found none of those files, in silence.

**Cause.** The fix of 1601 showed the caller's paths to Python alone.

**Fix.** If the sent code uses ROOT or `ctypes`, Python finds what the machine has, and `result()` refuses by the path's name.

**Test.** `test_python_tells_of_no_file_that_compiled_code_cannot_open`.

**Cost.** Such a fallback, which gave the right result before 1601, is refused: nothing tells it from a dropped weight. Another compiled package is still given the path, and fails to open it.
