# 1106: ROOT titles were refused as placeholders

**Found by** an independent model tester of the fixes.

**How it showed.** `p_{T}/GeV`, `N_{jets}` beside a label `jet`, and sed's `/x/{p}` were refused, in a chain only when its source had ended.

**Cause.** The fix of 406 took `{T}/` for a folder, and a subscript for a misspelt label.

**Fix.** The subscript or superscript of a symbol is text, unless it is a label's exact name, resembles a built-in name, or is part of a file's name.

**Test.** `split.TestNoPlaceholderIsLeftAsText`.

**Cost.** A misspelt label in that place, as in `m_{mas}`, is not noticed.

**In chains.** A chained task's names are now checked at submission, against the labels of its sources' jobs (`userapi.TestAMisspeltLabelOfAChainIsRefusedBeforeItsSourceEnds`). That reads up to 10,000 plans. With more, and for keys of metadata, the check still waits for the task's start.
