# 3315: a friend was not checked if the input had two trees and no `Events`

**Found by** an independent model tester.

**How it showed.** A friend of 40 entries went with an input of 100.

**Cause.** With no tree that was clearly the main one, nothing was compared.

**Fix.** The input's tree is its longest whose name the friend has, or else whose count it has, or else its longest.

**Test.** `rootfile.TestAFriendOfAFileWithSeveralTreesMustHaveItsEvents`.

**Cost.** A listing of both files in that case.
