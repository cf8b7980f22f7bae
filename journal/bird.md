# Blackholes in BIRD, with no orphans

*Status: stands. Subject: enforcers.*

**The problem.** Routes in a config file outlive whoever wrote it. A restart of the node must not
flush them, yet the routes of a node that never returns must go.

| option | who removes orphans | one more route among 400,000 | BIRD's CPU for it | BIRD's peak memory |
|---|---|---|---|---|
| the node is a BGP neighbour, with graceful restart | BIRD | 32 to 165 ms | 0.01 s or less | 41 MiB |
| a file of static routes, and `birdc configure` | a watchdog that survives the node | 378 to 712 ms | 0.3 s | 170 MiB |

Real processes with BIRD 2.0.12, eight blocks each way in two runs, at a load of 55 to 78. A throwaway
script timed each from posting the verdict until `show route` had it. The second option is the list
enforcer with `line = "route {} blackhole;"` and `reload = ["birdc", "configure"]`, so it still works
for anyone who prefers it, without the watchdog.

`birdc configure timeout` looked like a dead man's switch. It was not tried, since it returns to the
previous config, which has routes too.

BGP was chosen, because graceful restart is exactly the rule that is wanted. BIRD keeps the routes for
the restart time that the node asked for. When the node returns, it announces what it had. Once it has
caught up it sends the end-of-routes marker, and BIRD drops whatever was not announced again. The price
is a speaker of about 300 lines, which only ever announces, and a session with no password.

## What went wrong

The test's first filter for sources was `fib saddr type blackhole drop`, and the attacker's packets
went on passing. `fib saddr oif missing drop` works. The test now reads BIRD's config and this rule
from the guide, so that the guide cannot be wrong about them.
