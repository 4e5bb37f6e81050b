# `--reuse` missed a site's upgrade by five routes

**Found by** an independent model tester of the fixes.

**How it showed.** A site pointed `current` at a new version. The old answer was reused if the job had entered that folder, was running at the change, had saved and moved, named the site's interpreter after `#!`, or read through a link of its own.

**Cause.** The [notes of a site's files](3217-reuse-ignored-site-library.md) had only the files at the ends of names that a program had spelt out, and were saved only with finished steps.

**Fix.** The digest now has the text of every link on the way, and a change to any of them during a run keeps the job from being reused. Saves carry the notes. The tracer records a script's interpreter, and the supervisor follows the links that a program makes.

**Test.** `TestStepsAreNotReusedOnceASitesLinkLeadsElsewhere`.

**Cost.** One more look at each name and folder, which is not measured.
