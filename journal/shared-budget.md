# A budget that follows the plan

The night is lost where slots and data are in different regions, and a cloud does not care in which region it starts a machine. Each factory had its own limits, so an operator with 8,000 cores to spend had to divide them by hand, before knowing where the work would be.

## Design

| Question | Options | Chosen, and why |
|---|---|---|
| What is shared? | Money for a month; a rate | A rate, of cores or money. It can be worked out afresh from what the factories say they hold, so nothing is logged and a restore cannot forget it. Each site's own ledger still caps its total. |
| Who decides? | One factory with several back ends; the leader | The leader. It has the plan, and the sites may be different clouds with different credentials. |
| How is a grant told? | Lower the number of wanted pilots; a field of its own | A field. A factory subtracts its pending pilots from what is wanted, and one that joined in between would have let it start one too many. |
| What does the plan count? | Each site's whole limit; only grants | Grants, and at least one pilot. Otherwise one budget counts in every region, and data is staged for machines that never come. |

## Where a machine should go

`night --divisible 0.7`, seeds 1 to 24, finish over bound as mean (worst). The scenarios have no factories, so `--factories` gives the cloud machines that a scenario has up to the scheduler's own `Wanted` and `Divide`.

| A machine starts | Finish |
|---|---|
| Where the scenario has it | 1.208 (1.38) |
| In any region that has ready work | 1.161 (1.34) |
| Where the plan ends last | 1.116 (1.27) |
| **Where it ends last, counting only work whose inputs are there** | **1.094 (1.18)** |

On `heavy-night` the first try was a loss: 1.66 against 1.57. The model let machines with GPUs leave when idle, and offered none with GPUs in their place; they now stay.
Discounting a region by its caches' planned load changed nothing. Discounting by what the site's link and the caches could feed is kept, though its gain is unproven: with GPUs left out, 1.407 against 1.413 on 36 seeds, and 1.403 with no factories.

## On seeds that nothing was tuned on

Seeds 13001 to 13016, at 1,000 slots.

| | Without | With | Bytes on links | Third night, without | With |
|---|---|---|---|---|---|
| `night --divisible 0.7` | 1.189 (1.50) | 1.093 (1.24) | −10% | 1.080 (1.14) | 1.071 (1.09) |
| `night` | 1.272 (1.42) | 1.144 (1.18) | −12% | 1.133 (1.19) | 1.128 (1.15) |
| `stampede --divisible 0.7` | 1.246 (1.31) | 1.139 (1.22) | −9% | 1.246 (1.37) | 1.119 (1.30) |
| `heavy-night` | 1.473 (1.88) | 1.443 (1.82) | −2% | | |

It gains about 0.1 where the data is not yet in place, and little on a third night of `night`, when it is. **On `heavy-night` the gain is within the noise:** sites' links and caches are sized to the cores that the scenario gives them, so more cores would wait.

The model's prices are all equal, so the weight of price against lateness is a guess that only unit tests exercise. A cloud is taken to have a machine wherever one is asked for, up to twice a site's cores.
On real processes, two factories with the `commands` back end and a mock cloud kept within a budget while one of them and the leader were killed, and started pilots only in the region that held the data. No real cloud was tried.

## The exact rules in release 0.7

Their pilots together then have at most `max_cores` cores and cost at most `per_hour`, at each factory's `budget.pilot_hour`. Either limit may be left out. Each site's own limits and `budget` still hold, so set those to the most that the site should ever have.

Each cycle a factory says what it holds, and the leader grants it a part of what is left. Pilots go first to the region that would take longest over the work whose inputs it already has, and count for less where they would wait for the site's link or the caches.
If money is the scarcer limit, a region that needs a fifth longer is worth twice the price. The budget moves as pilots end, are reclaimed or fall idle, so a shorter `pilot.time` follows the plan more closely.

| When | Then |
|---|---|
| The budget is lowered | Nothing starts until enough pilots have ended. None is stopped. |
| The leader changes | Nothing starts until a factory of each site has been heard, or for about a lease and at least three cycles. |
| A factory is silent for three cycles | What it held or was granted counts for ten leases more. At first it lapsed at once: on a starved machine a factory took 2 s to start its pilots, the other was granted the same money, and they spent twice the budget. |
| It is silent for longer, or pilots were started by hand | Pilots of those sites that hold a lease count, at the highest price on offer. Those that have yet to join do not, and can take the total past the budget ([since mended](bugs/3526-silent-factory-passes-budget.md)). |
| A factory is of release 0.6, or has no price for a `per_hour` | It starts nothing, and `tess grid` says why. |
