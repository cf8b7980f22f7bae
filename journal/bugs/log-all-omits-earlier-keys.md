# log-all-omits-earlier-keys

**Found by** a model that wrote none of the code, testing the commands after a new key.

**How it showed.** `log SEAT --all` gave only the present key's entries, with no word of the earlier ones, so an audit could take those for all.

**Cause.** Only searches looked up a name's retired keys.

**Fix.** It names them on stderr, with the command for each, and as `earlier_keys` in its JSON.

**Not taken.** To print their entries too, as a search does. Each log numbers its entries from 1, and programs that read this output rely on one gap-free run of numbers.

**Test.** `LogCommandTest.aWholeLogByNameNamesThem`, which failed before.
