# `software add` with an empty path shared the working directory

**Found by** an independent model tester of the clients.

**How it showed** `tess software add hep "$CONDA_PREFIX"` with no environment active uploaded the home folder, and a job of another member of the group read `.ssh/id`.

**Cause** `filepath.Abs("")` is the working directory.

**Fix** `localpath.Abs`, through which users' paths go, refuses an empty one. So does the list of files to send.

**Test** `TestAnEmptyPathIsNotTheWorkingDirectory`.

**Cost** None. Write `.` for the working directory.
