# V19: SIGTERM during a start exited with 143

**How it showed.** In the black-box check (scaled `hostile`, seed 404, on `dff8de2e`), a node on busy cores got SIGTERM 4.5 s after its start, before it had logged anything. It exited with 143, where promise 53 says 0.
It started again, and nothing was lost.

**Cause.** `NodeCommand.call` added its shutdown hook only after `Node.start` had returned.

**Fix.** The hook comes first, and closes the node only if there is one. A start that is cut short is as safe as one that is killed. The scenario has not been run again.

**Test.** `StopDuringStartIT`.

**Left.** A signal before the command runs, while the JVM starts and the arguments are parsed, still gives 143.
