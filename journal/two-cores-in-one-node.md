# Two cores in one node

*Status: deleted design. Subject: the whole design.*

## The problem

The third core had to be judged by the same black-box tools as the second, while the second stayed the product.
So the API, the monitor and the enforcers see `Core`, the links see `Framing`, and the store sees `StoreFormat`. `CoreKind` picks all three.

The second core's side is `SecondCore`, `MessageLinks`, `V8Page`, one branch of `CoreKind`, two methods of `Tap`, and what `Network` does for `favoursTheLane`.
`Core.explain` still has the second core's types, and `KeyVolumes` its two constants.

## The tail takes one sync

A tail holds whole pages, and is on the way to every acknowledgement. The counts are from the code; nothing was timed.

| option | syncs | why not |
|---|---|---|
| Write a new file and rename it, as for other long values | 3 | 1.5 s where a sync takes 500 ms |
| Two slots, and the newer whole one wins | 1 | Damage to the newer brings back the older, and its author forks |
| **Shadow paging, and the header forgets the old value after the sync** | 1 | That last header is not synced. Only a reboot loses it, and a start then asks the seats anyway |

## The boot marker

It is in `/dev/shm/repmesh-USER`, or under systemd's `RuntimeDirectory`, since the sandbox clears shared memory when the service stops. It also names the kernel's boot.
`key new` makes none: a key that was copied and run elsewhere could then start again on its maker's machine, from an empty tail.
A snapshot that includes the machine's memory keeps the marker.

## A key with two numbers

Each number has a log of its own. If both have begun, a read by the key answers 503, and each is read by its number. Giving guests another form of id would have changed the API.
