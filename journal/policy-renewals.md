# Replacing a policy key

*Status: stands. Subject: policy.*

## The problem

A roster that takes a key away voids every earlier change, and `policy renew` signed the entries again as new changes. One date served two ends: to pass the floor, and to order changes.
So a renewal overtook whatever was drafted or confirmed around it. A tester lost confirmed changes in eight ways by following the manual.

Older nodes must go on running beside new ones. Freshness needs equal digests, so both must keep the same changes, and both should enforce the same.

## Options

Only the chosen design was built. The others were rejected by argument, and have no numbers.

| question | rejected | why | chosen |
|---|---|---|---|
| What is a renewal? | A new kind that names ids | An older node would enforce an empty policy after the floor, and be fresh | A copy with a later date, and its entry's date in `detail` |
| | A trailing field | Changes are elements of a list, which cannot grow | |
| Does it replace its original? | Yes | A change replaces all up to a date, so other entries too | It stands beside it, and the view shows the newest copy |
| How many copies stay? | All | Renewals without a roster fill the room, and then no key can be replaced | The newest two renewals |
| | One | An older node keeps all, and would differ after the manual's second renewal | |
| How is a renewed outcome known? | By its date alone | An upgraded node would drop copies that older renewals left, and never meet its peers | By digits below a millisecond, which older nodes cut off. They refuse any further word |
| What does a change replace? | What its author saw | An unconfirmed change at a cut-off node outlives it | All before it, so an expired entry keeps its slot |
| | That, but not for a first entry that expires | What it hid returns at its end | |
| When may a command trust a node? | If it is fresh | It may have been cut off for 9 s | Once it has met W seats after the command began |
| Which voided entries hold until the renewals are there? | Those of keys that stay | What the leaving key signed rightly has the same gap | All of several keys, and those of on-call keys that stay |

## What failed

`PolicyHistoriesTest` found that `roster publish` took an older lasting allow for the repetition of an on-call one. A draft that ended the older would then have left none. A repetition must now be later.

## Afterwards

Other fixes needed a new version of the links before any of this was released, so no older node ever sees a renewal. An outcome's renewal therefore has the same words as any other, and the digits below a millisecond are gone.

A renewal's draft that is published after its roster can bring back an entry whose removal that roster voided. To refuse it outright would also refuse the only rescue after a hasty `--drop-policy`.
To keep voided removals would trust a stolen key's. So the command refuses it unless it is given `--revive`.
