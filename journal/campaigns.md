# Selecting tasks by name

A model that ran fifty tasks as a physicist needed shell loops to follow them, since each command took one number.

| Question | Choice | Why not otherwise |
|---|---|---|
| What does `*` match? | Any text | Outputs' patterns stop at a slash. With those, `'*ttbar*'` would silently miss `ul18/ttbar`. |
| Who matches? | The leader, as it lists a user's tasks, and the client again | An index of names would be a new stored format. A page reads at most 20,000 tasks, so no request grows. A leader of 0.8 ignores the field, and without the client's own match `cancel 'x*'` would cancel everything. |
| Are names unique? | No | 0.8.0 allows repeats, and people submit again under one name. Commands that take results refuse a repeated name, since taking the newest is a guess and taking both counts a sample twice. `get` also looks for the old task's folder. |
| Where does `get` put a pattern's tasks? | `DIR/NUMBER-NAME/`, even if only one fits | A layout that depends on the count breaks scripts. Names as paths could hold `..`, or collide as `a` and `a/0` do. |
| Does a script have to confirm? | Only for `rm` | The others can be undone, and a prompt that every script turns off protects nobody. |
| Is a pattern that fits nothing an error? | Yes, but a state that none has is not | The first is a typing mistake, after which `wait` must not say that all is done. |

Retries are never selected. Their first task has their state and outputs, and `--state failed` would otherwise list failures that a later retry has mended.
