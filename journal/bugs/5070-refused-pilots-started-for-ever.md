# A factory kept starting pilots that the grid turns away

**Found by** an independent model tester, with the case of bug 3521.

**How it showed.** A site was set back to a release before 0.8. Its factory started 120 pilots in 60 cycles, and each was dismissed at once. The manual says that such a site pauses.

**Cause.** The rule that only 0.8 runs beside this release dismisses an older pilot after it has called. The factory was told that the pilot had joined and left, which proves to it that the site works.

**Fix.** A pilot that is dismissed for its release is never reported to its factory. So it counts as one that ended before it joined, and the factory's usual pause applies. `tess grid --check` still names the cause.

**Test.** `TestAPilotThatIsTooOldHasNotJoinedForItsFactory`.
