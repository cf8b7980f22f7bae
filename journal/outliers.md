# Finding the seats that behave unlike the rest

*Status: stands. Subject: operating.*

## The problem

In a pilot, a captured seat smeared 5,000 prefixes and cleared a certified attacker. It moved nothing, but stayed "in full credit", since weight falls only when others confirm.

## Options

| question | rejected | why | chosen |
|---|---|---|---|
| Which accusations are unshared? | Look up each | 450,000 tallies a second | A private sample of about 3,000 in 10 s, outside the core |
| Unlike whom? | The mean | A tenth of liars moves it | The upper quartile |
| When is a period judged? | For each seat in turn | A burst at all seats looks like a jump of the first fifth | For all at once, against the periods on both sides too |
| A seat that was only the first | Keep the finding | Whoever first sees an attack would be named for half an hour | Its examples are checked again, and the finding goes once others agree |

## Measured

In `OutliersTest`, 3,000 seats have 5% of unshared accusations, and a tenth of them then have 93%. With one sample of each seat in 10 s, 275 of those 300 were named after 10 minutes.
With eight samples of each suspect, all 300 were, and no other seat. On eight real nodes, 5,000 smears and six clears named their two seats.

## What went wrong

The first version took the API's tick for a second. It is two, so periods were twice as long as the text said. Steps now follow the clock.

## Not shown

The limits were not tried on real traffic, where honest sensors differ far more. Its CPU among 3,000 was not measured. At that size one burst of 5,000 smears is too small a part of a seat's verdicts to show.
