# Liars who repeat the truth

*Status: stands. Subject: credibility.*

Liars could [sink an honest seat](bugs/echoed-errors-sink-honest-seat.md) by repeating only the honest confirmations that went against it. The aim was: whatever f seats confirm or withhold, an honest seat's weight is no lower, and a liar's no higher, than if they were silent.

## That aim cannot be met exactly

Let some confirmations sink a seat. It may be honest, and any f of their authors may be liars. So they must sink it without those f. The same goes for what is left, until nothing is. So no confirmations could sink anybody.

One pair of worlds shows where a bound must lie, among 11. Three seats confirm 60 errors, and a fourth confirms 1,940 right verdicts. In one world two of the three are liars. In the other the fourth is, and the seat is its friend. The rule sides with the quorum.

## The rules

1. **The trimmed count of right verdicts makes good a quorum's errors.** It is never more than honest seats confirmed. `Opinion` credits it to the ledger, from a minute before an error until 11 minutes after.
2. **A confirmer's own right findings make good its own errors** (`OwnRights`). If the others are no quorum, the error goes to the single confirmers' rule, where it would be had liars been silent. That rule takes the lesser of its old figure and the one without such confirmers. A liar's friends can take out only themselves, so an honest quorum stands.
3. **Only a wide quorum finds late errors.** Nobody searches the logs for what single seats confirm, so there is nothing to set against them. A narrow quorum is still certified, with a flag at the end of its finding, and bears verdicts out. Findings that were stored without the flag count as wide.

[The manual](../docs/credibility.md#what-liars-can-add) states the bound, and `EchoTest` asserts it.

## Options that lost

| option | why |
|---|---|
| Rule 1 alone | A single desk's right findings are all trimmed away, so its errors still sank the seat |
| Rule 2 for quorums alone | Built. The errors went to the single confirmers' rule, where the liars were left out and the desk was not, and sank the seat there |
| A quorum of 40% for prompt errors too | It moves the edge, and liars then pick among what 20% confirmed. A liar would also take twice the confirmers to sink |
| A confirmer counts for none of a seat's errors, or for all | Liars repeat just enough right findings to tip it |
| No finding for a narrow `benign`, and no late errors from `attack` | Built, with no change of format. It no longer caught a liar who clears attackers, however many confirmed |

## What it costs

- 20% to 39% of the seats no longer sink a liar for the day before. A signed outcome does.
- A bare quorum no longer sinks a liar at once if one of its seats has confirmed 16 of its verdicts for each lie. The single confirmers' rule then charges it less, and forgets sooner.
- A prefix on which a quorum finds errors keeps its confirmers for 25 minutes.

`arena --nodes 50 --seeds 1` gives the same tables as before for `attacks`, `camouflage`, `errors`, `caught` and `sparse`. In `lever`, where only errors are confirmed, the honest mean rose from 0.966 to 0.974 at worst. Nothing was run among 500, and the CPU among 3,000 was not measured.

## Left

- Liars can split their own errors between the two prompt rules, of which only the larger debt stands.
- A quorum's errors are in the ledger before the opinion has set anything against them. A node that is seconds behind with its opinions can estimate a debt for so long.
- With one honest seat's mistaken confirmation, liars can make a quorum that costs another honest confirmer its say.
- Liars can pick late errors from those that a narrow quorum of honest seats confirmed. Its right findings count too.
