# The launcher: nothing left behind, and nothing else touched

*Status: stands. Subject: testing.*

**The problem.** Tests, benchmarks and the demo start meshes side by side on one machine, kill their
nodes, and are themselves killed. The first three choices below were made by reasoning, and the
options that lost were not built.

## Whose address is it?

A node that is dead for now holds no port. A second cluster that probed for free ports could take its
address, and a firewall rule would then cut the wrong mesh.

| option | why not |
|---|---|
| probe by binding | misses dead nodes |
| a lock held by a process | `cluster up` exits, and all the nodes may be dead |
| a random /20 out of 4,064 | ten clusters at once collide about once in 90 times (arithmetic) |
| **a random /20, claimed by a symbolic link to the cluster's folder** | chosen: atomic, and it lapses when the folder is deleted |

## Whose process is it?

A pid in `cluster.json` may be a zombie, which the JDK calls alive, or may belong to another program by
now. A pid counts only while its command line names that node's config. The command line is also empty
for a moment during `exec` and during exit, when the process may still hold its ports, so the launcher
waits until it is one or the other. `down` looks through all processes, which also finds a node whose
launcher died before it could write down the pid.

## Who cleans up after SIGKILL?

A shutdown hook does not run. A parent-death signal would end the nodes, but is tied to the thread
that started them, and leaves folder and firewall rules. So a shell waits on a pipe from the launcher
and runs the usual sweep when the pipe closes. `DemoIT` kills a demo outright to check it.

## Starting 16 JVMs on 2 cores

The demo took 10 s on 32 cores and 92 s on 2 (real processes, `taskset -c 30,31 ./repmesh demo`, one
run, with other work on the same cores). The guess was class loading. Per thread, a third of the time
was the optimising compiler.

CPU seconds per node, from `/proc/PID/task/*/stat`: real processes, 16 idle nodes on 4 cores, 5 s after
all were fresh, one run each. The machine was too busy for wall times to mean anything.

| flags | CPU s | of which C2 |
|---|---|---|
| the usual | 5.8 | 1.9 |
| a dynamic class-data archive | 6.0 | 2.1 |
| `-XX:TieredStopAtLevel=1` | 4.2 | 0 |
| both | 3.8 | 0 |

So the demo and the tests on real processes stop at C1 (`Layout.forLightLoad`). `cluster up` and the
benchmarks do not, since they carry load. These figures predate the ahead-of-time class cache that
`./repmesh` now prepares.
