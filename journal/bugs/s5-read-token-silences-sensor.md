# S5: a read token silenced the sensor and failed `/healthz`

**Found by** the outside checks of `237feff`.

**How it showed.** (a) A console file with 2,030 dots in its name overflowed the stack, and the request's share of the budget was lost until a
restart. (b) GETs behind an event stream held the whole budget. Either way verdicts and probes got 503.

**Cause.** Only a `RuntimeException` of a route was caught, and all clients shared one budget and one limit on connections.

**Fix.** An `Error` in a route is a 500 like any other bug, a file's name has at most four dots, and a GET's body is dropped. Read tokens have a budget of
their own and at most an eighth of the connections, as have clients on loopback that have shown no token. The probes need no budget.
Since [S4](s4-read-token-kills-node.md), nothing waits behind a GET.

**Tests.** `ServerTest.anErrorInARouteGivesItsMemoryBack`, and in `ReadTokenTest`: `readersWhoHoldAllTheirMemoryKeepNeitherVerdictsNorProbesFromAnAnswer`,
`readersAndStrangersLeaveConnectionsForTheSensor`.

**Cost.** Up to 8 MiB more. At most 1,024 connections with a read token.

**Left.** One holder of a read token can still crowd out the others.
