# 6708 and 6712: a difference that was found was dropped, and a harmless one was refused

**Found by** an independent model tester of the Python client.

**How it showed.** A map that lacked a setting gave 2,000 for 200, because its `setup=` used the network (6708). A right result was refused, because a key was a frozen dataclass with a text (6712).

**Cause.** A steady difference is followed up in a new process. Any failure of that became "not checked", which was silent. And that process had only the jobs' seed for hashes, so what `__hash__` returned looked like a lost setting.

**Fix.** A steady difference refuses the map unless the follow-up clears it. The judge is a process of its own, so Ctrl-C cannot end it. A difference that shows only inside a function is cleared if one of five other hash seeds changes it.

**Test.** `test_a_session`, with "a difference that a new process cannot follow up", "a setting, beside a sent file that is edited afterwards" and "keys whose hashes are those of texts".

**Cost.** Up to five more processes before a refusal. A call that reports on its machine, and whose `setup=` needs the network, is refused.
