# What a page costs, besides its signature, verdicts and votes

## Profiles in the class cache

`bench rig --nodes 1000 --traffic steady`, the two side by side on eight crowded cores, one run each. In thousandths of a core:

| seconds of load | 5 to 20 | 20 to 45 | 45 to 70 |
|---|--:|--:|--:|
| the usual cache | 680 | 664 | 594 |
| after `scripts/train` | 549 | 533 | 488 |
