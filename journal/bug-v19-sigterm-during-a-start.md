# V19: SIGTERM during a start exits with 143. Open

**How it showed.** In the black-box check (scaled `hostile`, seed 404, on `dff8de2e`), a node on busy cores got SIGTERM 4.5 s after its start, before it had logged anything. It exited with 143, where promise 53 says 0.
It started again, and nothing was lost.

**Cause,** from reading. `NodeCommand.call` adds its shutdown hook only after `Node.start` has returned. That was so on `b72dba15` too.

**Test.** None yet.

**Left to try.** Add the hook first, and let it close the node only if there is one. A signal during the JVM's own start would still give 143. Nothing was tried.
