# Sparing the services that a site uses

*Status: stands. Subject: sensors.*

**The problem.** 25 forged SYNs at 30% of the sensors blocked any prefix, a public resolver too. It was listed as a limit, since forged and real SYNs have the same records. But the records around them differ: the site's hosts dial a service, and a stranger cannot forge that.

| option | why not, or why |
|---|---|
| Forgeable evidence gives only `watch` | It ends every block of a scan or a flood |
| Count dials as successes against the failures | A forger sends more SYNs |
| Spare only the address that is dialled | The forger names its neighbour, and the /24 is blocked |
| Spare after so many conversations | One lured browser, or a resolver that looks up a scanner's name, makes any number |
| **Spare after 8 different hosts in an hour** | Chosen. The 8 is a guess: no carrier's traffic was at hand |

Routers do not say who began. A scanner that sends from port 443 makes every answer look like a dial, so there the host's port must be no service's, and TCP must carry data. Hosts that answer UDP, or send a banner, at an unusual port can still be lured that way.

## What luring gains

`repmesh sense --dry-run` read a log in which so many hosts held 5,000 conversations with a prefix. That prefix then scanned 200 hosts, sent 2,000 SYNs to one, and guessed 30 passwords.

| lured hosts | scan | SYN flood | proven guessing | a scan two hours later |
|---|---|---|---|---|
| 0, 1, 3, 7 | found | found | found | found |
| 8, 20 | missed | missed | found | found |

To escape a block, a scanner that all sensors see must be spared at over 70% of them. By arithmetic, among 3,000 that takes 17,000 well-placed hosts every two hours, or about 28,000 at random. A scanner that only 35% see must silence a seventh of those. Renting an address in the /24 of a popular service is far cheaper, and that is the price of the rule.

`bench carrier-day --seed 2 --vantage TAP,NETFLOW,SAMPLED_1000` blocked no benign prefix, and no fewer attackers than before. None of its attackers shares a prefix with a service, so it does not show that price.
