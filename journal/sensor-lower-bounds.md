# Judging flows by what holds under every reading

*Status: stands. Subject: sensors.*

Sites share routers and rule sets, so one misreading is a quorum. The first fixes went case by case, and a tester found twelve more false accusations in 40 minutes.
Now each kind has one rule: count only what is true however the records are read.

| the mistake | the rule | it replaces |
|---|---|---|
| A flow counts twice | The place that saw a connection first speaks for it, and a record adds only the time that none before covered (`SeenFlows`) | A test of midpoints, and special cases for whole sessions, keep-alives and nfdump |
| A rate outside its scope | A count is multiplied only by a rate whose scope the flow is shown to lie in | Defaults from any sampler, any interface, another domain or an unknown scope, and a guessed factor of 2 |
| A missing field is a negative | No duration gives no rate. With no flags, a size that an ACK can have is no try | A rule for `--listen` alone |
| The client or the time is guessed | A high port does not show who called. A flow keeps the age that its router states | The bound of 32768, and dating old flows now |

## Options

- **Trust the element's number** to tell totals from deltas. nfdump and NetFlow v5 do not carry it. A record's mean rate is a lower bound either way.
- **Look up the opposite flow** to tell a UDP answer. That fails if the answer is exported first, or only one direction is.
- **One place for each pair of hosts**, not each connection, would also stop two sampling routers from doubling many short flows. But a flood over four links would then need four times the rate. [A form of it](sensor-real-records.md#two-sampling-routers) was built later.

## What it costs

`bench carrier-day --seed 2` blocks no benign prefix, before or after. Only exporters with no TCP flags find less:

| prefixes blocked, with no flags | before | after |
|---|---|---|
| scan of hosts, of 40 | 35 | 23 |
| SYN flood, of 20 | 20 | 10 |
| scan of ports at 1:1,000, of 30 | 5 | 3 |

A wrong guess: that 40 to 47 bytes always show a scanner's own SYN. With no flags, the bench then accused a flood's victim for its SYN-ACKs of 44.
And where Suricata sees no Ethernet header, Linux's 60 would come out as 46.

The table of connections has 262,144 slots. At 100,000 flows a second it forgets one within seconds, and a later copy counts again.

## Where the records are the same

A sensor sees only its records. If an attacker and an innocent give the same ones, it treats both alike, and only the choice is left.

| bug | the two situations | the choice |
|---|---|---|
| forged-scan | A host sends 20 SYNs to closed ports, or a stranger sends them in its name. The TTL is the sender's choice too | Accuse. Capping all such evidence below a block would end every block of a scan or a flood, and of all that routers' flows show but a honeypot's visit |
| broad-rule-accuses | A rule with a hostile name matches an exploit, or an honest request. The alert has the name and not the pattern | Accuse, unless the name shows it. Asking for two rules would spare every attacker with one exploit |
| xff-escape | A CDN forwards an attack, or the attacker writes the header | Accuse nobody, and say so. A verdict of 0.15 would not block the attacker either, and would accuse every CDN. `--no-other-proxies` gives the missing fact |
| xff-overwrite-raw-rule | A host attacks, or Suricata has put its address in place of the sender's, and written no header | Accuse, since the manual forbids that mode. Learning the mode from earlier alerts fails both ways: a framer avoids them, and an attacker fakes one by naming itself |
| shuffled-connect-scan | A scanner tries random hosts and high ports, or a client tries peers that have left. Peers behind a carrier's NAT share hosts, and some clients keep one source port | Accuse nobody |

Two of the other choices were built, and taken out again:

| bug | built | result |
|---|---|---|
| forged-scan | Verdicts that forged packets can cause are capped at 0.15 | In `bench carrier-day --seed 2`, a tap blocked 30 of 180 attackers, all guessers. Routers' flows blocked none |
| xff-escape | An alert with a forwarding header gives 0.15 | Its test passes, but 0.15 at every seat is under the threshold, so the attacker is still never blocked. Eight tests of the promise that a CDN is spared failed |
