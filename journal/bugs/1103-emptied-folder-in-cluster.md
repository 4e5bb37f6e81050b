# 1103: a folder emptied on one data server could not be added

**Found by** an independent model tester of the fixes.

**How it showed.** After `xrdfs rm` of one data server's last file in a folder, adding the folder was refused as empty.

**Cause.** The fix of 301 refused a named folder that was empty on any one server.

**Fix.** A folder with entries on another server is refused only if it is the top of an export, or has had a catalogued file that is now nowhere. The refusal names the server.

**Test.** `archive.TestRealXRootDClusterIsListedWholeOrNotAtAll`.

**Cost.** One more listing for each such folder, and a field in `ListResponse`.

**Since then.** One server's empty mount gives the same answers, so such a folder now needs `--skip-empty-folders`: see [301](301-missing-without-proof.md). A path below an emptied folder is still refused, with the server's name.
