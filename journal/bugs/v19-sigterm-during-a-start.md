# V19: SIGTERM during a start exited with 143

**Found by** the black-box check, on real processes.

**How it showed.** In the black-box check (scaled `hostile`, seed 404, on `dff8de2e`), a node on busy cores got SIGTERM 4.5 s after its start, before it had logged anything. It exited with 143, where promise 53 says 0.
It started again, and nothing was lost.

**Cause.** `NodeCommand.call` added its shutdown hook only after `Node.start` had returned.

**Fix.** The hook is the first thing that `main` does, before the arguments are parsed, and it closes the node only if there is one. A start that is cut short is as safe as one that is killed. The scenario has not been run again.

**Test.** `StopDuringStartIT`.

## Left: V19-jvm

A signal before `main`, while the launcher or the JVM itself starts, still gives 143. Nothing has been opened by then.

**Tried, and left out:** starting the JVM with the signal held back, by `env`. If it is blocked, the JVM unblocks it before any handler exists, and dies of it. If it is blocked with `-Xrs`, or ignored, the node runs on.
A shell that stays as the node's parent was not built: SIGKILL and SIGSTOP would then miss the node, and the shell too dies of a signal that comes before its first line.

**Test.** `StopDuringStartIT.andWhileTheJvmStarts`, then expected to fail.

## The second attempt

A small program under `env --block-signal=TERM java -Xrs`, which calls `sigwait`, exited 0 for a signal at 5, 10, 20, 40, 80 and 200 ms. At 0 ms it still died of it, so the gap shrinks and stays.
It was left out: it needs GNU's `env`, and SIGQUIT, with which one asks for a thread dump, then kills the node. The service now counts 143 as success, the test asserts what happens, and the case is in `docs/limits.md`.
