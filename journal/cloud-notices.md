# Which of a cloud's words are notice

**Problem.** A model reviewer read the vendors' pages against the pilot, and ran it against mocks. It missed AWS's notice in a container, where the token's answer
does not arrive. It missed Google's maintenance. It left at once for an Azure reboot that was over. Reading AWS's node termination handler showed one more: EC2's scheduled stops and reboots.

**Each source has its own loop.** Google's two values are long polls of a minute, so asking in turn could outlast a notice of 30 s. One recursive long poll of `instance/`
would also fetch the attributes, which may hold secrets. In the tests, the source that is not under test hangs.

**AWS without a token.** The SDK's client falls back in the same way, but does not hand over the `Date` header in its output, which the watcher uses against a wrong clock, so it was not taken.
The token is asked for at the start and after each 401. Asking before every poll would add its 5 s timeout to each. The reviewer's mock was not heeded in 25 s; now the whole script takes 9 s.
An instance that demands tokens and has a hop limit of 1 cannot be watched from a container at all, and the warning names the setting.

**A restart that is over.** Azure has no state for that: its page says that a started event stays listed for about ten minutes. Ignoring every started event would miss
hardware failures, which skip the scheduled state. The time of boot cannot be compared with anything, since a started event has no time.
So a restart that had begun before the first list is ignored, by its id. If that is wrong, a pilot that has only just started dies. A preemption or deletion always counts. EC2's events get the same rule.

**Google's maintenance** gives 60 s, or an hour with GPUs, or seven days on some confidential machines, and the value does not say which. The pilot takes 60 s.
That idles such a machine early and loses no work. `upcoming-maintenance` has a window, but it was not established for which machines, so it is not read.

None of this has met a real cloud, and only the AWS fix was timed.
