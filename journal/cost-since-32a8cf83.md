# What the fixes cost

`./repmesh bench rig --nodes 3000 --warmup 10 --seconds 15 --json` ran three times for each commit, in turn, on 32 idle cores. Every run kept every promise.
The runs are short, and have one real node with nobody away.

| figure | `32a8cf83` | `49b815c9` |
|---|---|---|
| p50 to `block`, ms | 987; 978; 966 | 1,095; 1,108; 1,114 |
| p99 to `block`, ms | 1,543; 1,633; 1,287 | 1,480; 1,799; 1,584 |
| p99 to enforced, ms | 751; 680; 676 | 660; 676; 674 |
| p99 to acknowledged, ms | 957; 925; 876 | 888; 904; 908 |
| cores | 1.34; 1.19; 1.30 | 1.34; 1.48; 1.37 |
| MiB | 795; 792; 795 | 911; 882; 922 |
| Mbit/s in | 49.9; 49.6; 49.0 | 52.8; 51.6; 50.9 |
| MB/s written | 0.87; 0.89; 0.81 | 2.10; 1.21; 1.25 |

The median block is certified about 130 ms later, which fits [the larger certificates](late-certificates.md). Memory is up by about 14%. Neither was traced to one change.

There is no figure for 100 real nodes. All six runs of `bench burst --nodes 100 --seconds 30` were cut off by a limit of 150 s that was too short for them.
At 130 s, 63 to 90 nodes were not fresh at `32a8cf83`, and 90 in each run at `355eec12`.

## With public holders and the spool

The same command and machine, later. Every run kept every promise. Only the end of each run's output was kept, which lacks the times; [public-holders](public-holders.md#what-it-costs) has those, from shared cores.

| figure | `32a8cf83` | `8b8d314a` |
|---|---|---|
| cores, in the last 5 s | 1.37; 1.32; 1.29 | 1.61; 1.61; 1.53 |
| MiB | 812; 793; 793 | 957; 935; 949 |
| MB/s in | 5.7; 6.0; 5.9 | 7.9; 8.3; 8.0 |
| messages a second, in | 1,002; 1,121; 1,123 | 2,761; 2,748; 2,756 |
| GiB of disk a day | too little to show in 15 s | 190; 210; 198 |
